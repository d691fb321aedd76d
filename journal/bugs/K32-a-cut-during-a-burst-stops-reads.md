# K32. A cut during a burst stops reads

It was seen in [a lab of 1,000 nodes](../measurements/a-thousand-nodes.md), where up to 770 stopped being ready.

**In the simulation it did not show.** There 100 nodes spent up to nine tenths of their time on claims, a job waited up to 400 ms, and a drop took up to 8 s. None stopped being ready.
But a simulated marking takes no processor time from the claims.

**On real processes it does.** Twelve nodes shared one core with 20 busy loops. They refused 172 of 686 reads under a policy, and none of 825 without, in one run each on a busy machine.
So the likely cause is the processor time that all nodes spend on a cut at once.

**Still open, and nothing was built.** Left to try: have a marking rest while claims wait, and pace `Tend` too.

Its case is `test/open/long/K32-a-cut-during-a-burst-stops-reads.py`.

Topic: Expiry
