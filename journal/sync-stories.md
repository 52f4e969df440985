# Stories in place of networks

## The problem

209 tests in `tests/system` checked the rules of syncs and manifests. Each founded a network, most of them twice, to see what a pure function decides. With their parameters they were 702 cases.

## The options

| option | |
| --- | --- |
| Rewrite each as holdings and a plan | Leaves out how arguments and rows become names and collections, which many are about. Each expectation would be written anew, and could be written wrong |
| The real command against a peer in memory | A second implementation of the HTTP interface |
| **Record each test on real peers, and replay it against the selection, the plans and the advice** | Chosen |

A throwaway plug-in noted every change of the files, each command with the files that failed or were skipped, and the whole catalogue wherever the test looked at it. So a story checks every listing, text and thumbnail, where its test often checked one.
251 of the first 255 stories passed at once. Two showed that the stand-in for a removal wrongly overwrote the tombstones of replacements. The other two were about the command line and absolute paths, and stay on real peers.

146 tests became 240 stories; cases that differed only in the cache or the kind of link became one. 63 stay: faults, damage, real looks, the undo file, dry runs, and a few of each kind from end to end.

| on 3 cores, one run each | cases | s |
| --- | --- | --- |
| before | 702 | 265 |
| the real tests that stay | 223 | 135 |
| the stories, with 13 new ones | 253 | 0.8 |
| a quarter of them, on real peers | 59 | 28 |
| all of them, on real peers | 253 | 106 |

## What a story does not check

It hands the plan all holdings, while a real sync reads only those that it needs. Its removal of a picture is a stand-in for that of `remove.cpp`, and a rescan always looks alike. A second reader, a model, said so, and played all stories with the real commands. They ended as told.
`tests/system/test_sync_stories.py` now does that for every fourth, half of them without a cache. Playing all would take back most of the time saved, so that is left to `MOSAIC_ALL_STORIES=1`. Set it after a change to the survey, the scout or the sender.

The stories alone catch 14 of the 18 mutations in `tests/mutations/sync.toml`. The other four are left to the random histories and the real tests.
