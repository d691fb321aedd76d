# Where the time goes

## The question

Written before the run. The main job: an agent publishes a claim, and every node holds it, verified, and gives the exact count.
At full size that is 1,000 nodes with a quarter of a core each, and 1,333 claims a second from 4,000 agents.

**How far is that from the hardware's limit, and is the rest computing, sending, the disk, waiting, or a slow few?** And does the lab still collapse when a tenth of it is killed and restarted?

One machine of 32 cores cannot say: it has an eighth of the cores, one page cache, and no network. [The last run of this size](a-thousand-nodes.md) took no such measurements.
The smallest cluster that can is 32 machines of 8 cores, with one more for each checked load.

Topic: Reviews and whole-lab checks
