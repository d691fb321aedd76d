# 11002. A power cut takes the times of arrival

A model testing real processes cut a node's power. A watch with `as_of` then began with a bug that had been resolved by that time, and said nothing of any doubt.

The record of when claims came was never flushed while the node ran. It now is each second, if it has grown, and no publish waits for that.
For a time within the last second's gap, the watch's event `named` says that it began earlier.

`TestAnArrivalOutlastsAPowerCutASecondLater` shows it.

Topic: Watches and the pager
