# 11900, 11901, 11903. A member was shown with a mix of its own facts and its bug's

A model testing real processes found it. A finding that was joined to a resolved one said that agents had "seen it since", though its sightings were older. A list of the open ones showed a member with 3 open beside "back: 1 open". Each member of one bug had its own copies, last sighting and "Has since said" beside the group's numbers. `explain` and `findings` did the same.

**Cause.** Every open sighting of a resolved bug was taken to be later than the resolve. And the API gave no copies, first sighting or changed verdicts for a group.

**Fix.** The page and `explain` part the sightings by their time. No member is shown with more open than its bug. A group has `copies` and `first_at`, and an explanation has `joined.changed`, over all the group's subjects.

**Cost.** Explaining a joined finding reads the rivals of its subjects once more. Without `joined`, the API's `open` filter still goes by a finding's own resolves, so `findings --open` may list a row that it marks as resolved.

**Test.** internal/web/members_test.go, in a browser, and the script `joined-members`.

Topic: The API, clients and the page
