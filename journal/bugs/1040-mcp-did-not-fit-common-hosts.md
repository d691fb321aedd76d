# 1040. MCP did not fit common hosts

Found by a model that compared what the server sends with what hosts accept.

| Fault | Cause | Fix |
| --- | --- | --- |
| 157 schemas of arguments and answers had a list as their type. | The library lets each slice and pointer be `null`. | Each has one type. |
| A `null` argument gave an error from `reflect`. | It went to the validator. | It counts as left out, since some hosts send one for each optional argument. In a list it is refused, with the field's name. |
| A parse error had a `null` id. | JSON-RPC asks for that, and MCP's schema forbids it. | It has no id. |
| A search of six findings gave 77 kB, or 243 kB with hidden characters. | Each list and text had a limit, and their product had none. | Each answer is measured. |

**Measuring.** The host's tokenizer is not known. One token a byte is the only sure bound, but leaves room for few findings. Four bytes a token is
far too hopeful for ids and stacks. So a token is taken to be two ASCII characters of one class, or one other byte, and the headline and one copy of the
details may take 9,000. This was not checked against a real tokenizer. A host that hands its model both the text and the structured content pays twice.

**Fitting.** Fewer items come first, and shorter texts only if one item is too much.

- `search` asks the node again with a lower limit, since only the node can make the cursor.
- `explain` shows one window of all its lists, and treats the claim's body as a list of 400-character parts. So one `after` pages through everything.
  It was a bare offset, which a witness that arrived or retracted between two pages could shift. [3562](3562-mcps-fetch-skips-files-after-a-retraction.md) has the fix.
- The other tools halve their limits until they fit. A refusal is cut at 2,000 characters.

Cutting the finished JSON in one place would be less code. But the guard must remember each URI exactly as it was shown, so answers are fitted first.
A URI of several kilobytes can be cut even when its own claim is explained.

**Tests.** `TestMCPSuitsStrictHosts` and `TestMCPAnswersAreShortAndLeadToTheRest` failed before. The second checks that the pages give each finding,
witness and piece of evidence once, and the whole body.

Topic: The API, clients and the page
