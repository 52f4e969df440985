# What new testers found after 0.5.0

About 150 bugs were known at `f5658c8b`. Each tester here was a model that had written none of the code, and had the promises and those bugs.
A find repeated on real peers, and passed with its trigger left out. The kinds are model-labelled.

| on 0.5.0 | losses | wrong answers | holes | hangs, health and others |
| --- | --- | --- | --- | --- |
| the core, with a record of about 280,000 requests | 2 | 2 | 0 | 0 |
| clients and connectors | 2 | 3 | 2 | 0 |
| the operator's tools | 2 | 1 | 2 | 5 |

| on the fixes to | finds | of those, caused by a fix |
| --- | --- | --- |
| the sync and downloads | 7 | 6 |
| orders and `recover` | 8 | 1 |
| writes and backups | 3 | 1 |
| searches, clocks and the door | 5 | 3 |
| votes and the floor | 3 | 2, one of them only in the manual |
| the fixes of those finds, but for searches | 1 | 1 |

So new finds on the same code fell from over a hundred to 21, though there were fewer testers, with about 40 minutes each.
Half of the finds on the fixes were new bugs. Each such fix had passed its own test, its find's script, and the older tests of its code.

One tester rolled a real 0.5.0 to the new code and back under 19,091 checked requests, with no loss or wrong read. In 1,105 racing bursts with peers of both, 2 texts and 2 thumbnails fitted no order, and were not traced.

## Level 2

Three more testers had the code with all of those fixes, `2ddb282f`, for 25 to 50 minutes each. They found 18 bugs.

| on `2ddb282f` | losses | wrong answers | holes | hangs, health and others |
| --- | --- | --- | --- | --- |
| the core, with a record of about 170,000 requests on 100 peers | 0 | 1 | 0 | 1 |
| clients and connectors | 3 | 0 | 0 | 6 |
| the operator's tools | 2 | 2 | 0 | 3 |

| on the next fixes, to | finds | of those, caused by a fix |
| --- | --- | --- |
| writes, the sync and downloads | 7 | 4 |
| merges, backups and the level | 1 | 1 |
| picture readers and searches | 8 | 6 |
| rebuilt records | 1 | 1 |

The tests found three more that fixes had caused: removals that counted 0 across a change of epoch, [a floor that stayed](bugs/laptops-fill-the-floors-list.md), and [replacements that ended each other](bugs/stalled-replacement-ends-its-rival.md).
The last had been in `2ddb282f` already, and had passed about 19,000 bursts on real peers. It needs a stall at one step.

A real 0.5.0 was rolled to the new code, back and forward again, and level 2 was opened, with 1,179 writes and no loss. The commands and the Python client of 0.5.0 still worked.

## Before 0.6.0

Three testers were started on `ffe5ac53`, but two got deadlines that had already passed, and tested nothing. The third, of the clients, found one loss that a fix had caused.
Three more then had the same programs for 30 to 60 minutes each.

| on `ffe5ac53` | losses | wrong answers | holes | hangs, health and others |
| --- | --- | --- | --- | --- |
| the core, with a record of about 143,000 requests, on up to 112 peers | 3 | 1 | 0 | 0 |
| clients and connectors | 4 | 3 | 0 | 2 |
| the operator's tools | 2 | 1 | 0 | 3 |

The checker of the manual found one hole.

| on the fixes of those | finds | of those, caused by a fix |
| --- | --- | --- |
| the peers | 5 | 1, which was undone |
| the sync and downloads | 4 | 1 |
| the fixes of those finds | 4 | 1 |

So the three parts gave 21, 18 and 19 new bugs in turn. **The rate has not fallen since the first fixes**, and more testers would find more.
Most finds on the fixes were other ways to the same bug, which the fix had missed. No tester has had the last two changes to the commands, for IIIF choices and for placeholders.

## Once more before 0.6.0

CI refused `32ec7dba` for [one test](bugs/full-stores-test-assumes-who-fills.md), so three new testers had it for 25 to 55 minutes each.

| on `32ec7dba` | losses | wrong answers | holes | hangs, health and others |
| --- | --- | --- | --- | --- |
| the core, with a record of 373,000 requests and 741 faults, on up to 100 peers | 0 | 2 | 0 | 0 |
| clients and connectors | 5 | 1 | 0 | 3 |
| the operator's tools | 1 | 1 | 0 | 2 |

A hunt for tests that fail now and then found [one more](bugs/merges-beside-a-checkpoint-pass-max-disk.md). By the testers' runs, 0.5.0 has all of their 15 too, so no earlier fix had caused any.

| on the fixes of those | finds | of those, caused by a fix |
| --- | --- | --- |
| the peers | 2 | 0 |
| the commands | 6 | 4 |
| the fixes of those finds | 7 | 5, and one in part |
| the fixes of those in turn | 6 | 4 |

The peers' fixes held. Nearly all the rest is in three guesses of the sync: whether a row was cut, whether a picture is a placeholder, and whether a IIIF body is a picture. Each mend there moved the line between a loss and a refusal.

Of the core's 13 recorded runs, two never became healthy again, so they had no final check. Neither was repeated or traced, and both look beyond the promised faults.
- Among ten peers, four froze, three lost power for a second, and 3 s later the last serving holder of four ranges died for good. Those ranges had no server 150 s later.
- Among seven, cuts had left ranges with five members. One then died, and two came back on old disks.

Three runs with suspensions of up to 31 days ended with 73, 80 and 1,535 stray postings, which no answer showed.
The tester of the operator's tools lost 6 and 10 images in two runs that killed four or five peers during a `leave`. The leaver had probably handed over to them. Once survivors were counted after the kill, no run lost any, also with those seeds.
