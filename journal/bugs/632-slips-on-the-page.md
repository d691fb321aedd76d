# 632: Eight slips on the page

**Found by** a model, in an earlier check. Each test drives a real browser.

| How it showed | Now | Test |
| --- | --- | --- |
| A voided claim was called retracted, since the API had one flag for both. | The page reads `withdrawn_by`. | `TestAClaimSaysWhyItDoesNotCount` |
| Two copies of one run were called "independent". | It says that some reported the same run, and marks the copy. | The same |
| Lineage boxes printed `\u000a`. | A line break is a space there. | The same |
| An expired finding read "not found". | With a horizon, it says that older claims may have expired. | `TestAnExpiredFindingAndShortIDSaySo` |
| Changing a filter erased the search. | The search and the focus stay. | `TestAFilterLeavesTheSearchAndTheFocusAlone` |
| Back focused the wrong link, where two led to one place. | It focuses the one that was followed. | `TestBackFocusesTheVeryLinkThatWasFollowed` |
| A search failed with brackets or a colon round an id. | They are taken off. | `TestIDsWithPunctuationOrCutShort` |
| An address that was cut short blamed the node. | It says that the id is not whole. | The same |

They cost nothing but the API's new field.

Topic: The API, clients and the page
