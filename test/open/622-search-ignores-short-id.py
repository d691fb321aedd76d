"""`q` does not find a finding by the start of its id, if that is under 8 digits.

Promise: C27 (`q` selects the findings "whose id starts with it"; the documents give no least length).
Got: no finding for the first 7 digits of the id, as git would shorten it.
Right: that finding, or a 422 that names the least length.
Cause: internal/store/query/search.go, newSearch: leastIDDigits = 8.
CONTROL=1 gives 8 digits.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        start = (await observe(n, "libfoo"))[1]["finding"][: 8 if CONTROL else 7]
        code, page = await n.call(f"/v1/findings?q={start}")
        figure = f"q={start} gave {code} with {len(page.get('findings', []))} of 1 findings"
        need(code == 422 or len(page["findings"]) == 1, figure)
        return figure


run(main)
