# 4611. A copy over a container's volume is trusted

Found by a model that tested from outside. Under `--data`, the key file that [4610](4610-a-chown-counts-as-a-reboot.md)'s rule went by is not in the volume. The lock file is, so the same fix ends this.
Test: `TestACopyThatIsWrittenOverAVolumeShows`.

Topic: Running a lab
