# `cluster up` saved a relative `--config`

**Found by** a tester of the fixes, a model. After `cluster up -- --config peer.conf`, a restart from another working folder failed, as in 9d7d5af.

**Cause.** The peer options were saved as typed.

**Fix.** That path is saved as an absolute one. The cluster names the other files itself, and refuses a second name for them.

**A gap.** Another tester, a model, gave `../peer.conf` and deleted the working folder. The `..` had been kept. The folder is now resolved, and the file's own name kept, since it may be a link that is later pointed elsewhere.

**Cost.** None known. A cluster that has saved a relative path keeps it until its options are given again.

**Test.** `test_a_cluster_with_a_config_file_restarts_from_another_folder`, which failed before each fix.
