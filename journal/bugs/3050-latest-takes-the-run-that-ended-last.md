# 3050. `restore --latest` takes the run that ended last

Found by a model that tested from outside. A slow run got the highest number, though another had seen the lab later. The restore lacked a retraction.

A run adds its snapshot only if no other has since it read the folder, and otherwise goes on from that one. A first draft read everything again at each try, so a `--repair` never ended (3728). The second bred [4067](4067-overlapping-runs-pile-up.md). The test is `TestARunThatIsOvertakenEachTimeEndsWithTheNewestSnapshot`.

Topic: Backups and exports
