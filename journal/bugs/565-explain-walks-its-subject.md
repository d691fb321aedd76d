# 565. `explain` goes over every finding on its subject

Found by a model that read the fixes and tried to break them, at 66d836f. The fix for 351 ranks all of a subject's findings, so that the strongest rival is never left out. Beside a million others, explaining a finding of two claims takes 2.4 s, where it took 0.01. The fix stays, since the quick answer was wrong.

**The fix.** The time went on reading each note's block, because a witness had written it and might have changed its verdict there. A finding with no verdict
cannot be that, but its card did not say that it had none. Now the card says so, with one byte of the body's hash in either letter case. A note is passed over if that byte differs from
the explained finding's and its card's count and time cannot reach the list. Beside a million notes the call takes 0.19 s. `TestAnExplanationReadsFewOfItsSubjectsNotes` failed before.

The scan of cards is still linear, so by estimate 25 million findings on one subject would pass the deadline. An index by subject and count would end that, but would cost every claim bytes for a case that no lab has.

Topic: The API, clients and the page
