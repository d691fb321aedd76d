# 573. A pager that knew 30,000 findings crawled after a move

Found by a model that tested the clients: 8 of 60 pages in 45 s, and 17.5 s of the node's CPU. A new watch names the newest findings first, so the list of unnamed ones did not shrink. The pager took that for the end of the naming, and asked after all 30,000, between any two events.

One upkeep now stops after 100 questions that bring no news. The case then took 7 s and 0.3 s of CPU. The cost: among many findings that stay disputed, as in a split, a real fall is found at 200 questions a second.

`TestEventsDoNotWaitForQuestionsAboutAllThatIsKnown` counted 20,000 questions without the fix.

Topic: Watches and the pager
