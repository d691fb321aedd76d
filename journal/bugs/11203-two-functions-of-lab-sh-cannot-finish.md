# 11203 and 11212. Two functions of `lab.sh` cannot finish

A model testing real processes found both.

`upgrade_nodes` took every name on the roster for a machine. It stopped at the first ephemeral slot, and never reached the permanent nodes after it (11203). It now leaves slots out.

If `move_node` lost its last connection, the new machine no longer looked half installed. Each further try refused it as not empty, and the old machine kept the key (11212).
A try that finds the same key in place on the machine that `moved-to` names now only deletes the old one.

Neither costs anything. `deploy/testdata/failures.sh` shows both.

Topic: Running a lab
