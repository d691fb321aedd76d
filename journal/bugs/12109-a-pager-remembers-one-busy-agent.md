# 12109. A pager remembers only one busy agent

A model testing real processes had one agent see a bug once, and another nine times. A resolve closed the lone sighting, a third agent brought the bug back, and the pager said nothing.

The node gave it the latest eight sightings to remember. All were one agent's and stayed open, so no resolve was replayed.
It now gives the latest of as many agents, nodes and methods as the threshold needs, and then fills up with the newest. A threshold that needs more than eight can still miss this.

To replay every new resolve was not built: a pager of 0.6.0 could then page one regression at each question.

`TestARegressionIsPagedThoughOneAgentMadeAllTheLatestSightings` shows it.

Topic: Watches and the pager
