# Thirty doubts about the promises

A review of 9d7d5af listed thirty places where the manual weakened a promise, admitted a loss, or disagreed with itself. The lead, a model,
went through them. The rule was to keep the stronger promise and make the system keep it, or to say here why it cannot.
Trying Q13 on real peers, in place of reading about it, gave three bugs in ten minutes.

| | the doubt | outcome |
| --- | --- | --- |
| Q1 | Promise 2 allows `busy` or `partial`. | Only through promise 4: a peer that reaches no holder cannot know the image. The guarantees now say that nothing else excuses it. |
| Q2 | Promise 2 is for the same descriptors, and one file can have two ids. | That takes another version of the extractor, or one AVIF decoder on another processor. An id must follow from the descriptors, so it cannot be otherwise. The commands move listings to new ids. |
| Q3 | Promise 3 covers only the remover's listing. | The interface fixes that: a publisher removes only its own. Without the key, nobody can be told from the publisher. |
| Q4 | `coverage` leaves out pruned words and unverified candidates. | The interface fixes that formula. `partial` covers both kinds of failure. |
| Q5, Q6 | The full size was not shown, and hot words miss targets of speed. | Still so, and the README says it. |
| Q7 | After `recover`, nothing fences off the missing peers. | Lineages do, if half of the ring or more was stuck. Otherwise the missing peers give up their copies. |
| Q8 | A restore warns of nothing at run time. | Folders of the abandoned past are turned away, and told why. A backup taken while peers ran cannot be told from a sound one, since more than two old disks are past what any quorum can notice. |
| Q9 | A frozen clock breaks the leases. | Reads are confirmed. |
| Q10 | A write whose client gave up overrides later ones. | It is dropped, by the connection's close or by its time limit. |
| Q11 | Copies may share a machine, unknown to the health. | No write is acknowledged on one machine of three, and the health counts machines. |
| Q12 | Two crashes may need `recover`. | That cannot be changed while two disks may be old: a restarted voter may have forgotten its votes. `recover` then loses nothing. |
| Q13 | Two slips of operators are assumed away. | Both are guarded now: [one folder in two places](bugs/one-folder-in-two-places.md) and [the founder put back](bugs/founder-put-back-founds-again.md). |
| Q14 | `--replace` removes on a `copy` verdict. | It removes only by path, or by a name that the user chose. |
| Q15 | The advice to upgrade with `replace=true` removes a document's other pages. | Such a request needs `page`, Python needs a name, and the advice is now `replaces=`. |
| Q16 | `--force` and renames bring removed files back. | Renames no longer do. Bringing back is what `--force` is for. |
| Q17 | An old backup brings back postings of removed images. | Only the tombstone hides them until they are cleaned up. That is enough, since tombstones are kept for good and every result is checked against its record. |
| Q18 | A first publisher's keypoints stand for all, and 96 KiB of listings can shut others out. | Both need a member who means harm, and members are trusted. The page on security says so. |
| Q19 | The audit is the system's own word. | No interface can be more than that. The simulator reads the disks, and the promise check kills holders and reads every image back. |
| Q20 | "Exactly one remains" has exceptions. | They concern a replacement that was `busy`, which has promised nothing yet, and a plain publish that counts as later. |
| Q21 | "A refused publish changes nothing", but `busy` may take effect. | The first meant a 4xx status, and says so. |
| Q22 | Two pages disagree on who may change keypoints. | The code lets another publisher add missing ones, and alter none. Forbidding that would let a first bare publish spoil the verdicts for good. |
| Q23 | A score is said not to depend on the collection. | True with keypoints. For a weak bare match the index is the only evidence, and the sentence now points to that limit. |
| Q24 | One copy ends the search by further views. | It was [a bug](bugs/one-copy-hides-those-of-other-views.md). Every view that is made is now searched by. |
| Q25 | A full network is `degraded`, though publishes fail. | It is `unavailable`. |
| Q26 | The pages disagree on what a stalled or full peer serves. | A peer with a stalled disk [now goes on answering searches](bugs/stalled-disk-hangs-requests.md), as the stronger page said. A suspended one answers none, and others answer in its place. |
| Q27 | "One slow peer no longer holds up a network." | With three peers it must, since promise 1 needs all three. The minute after a general stall is down to about 12 s. |
| Q28 | Audits went unanswered among 12,000 peers. | That count could not tell silence from `busy`. [One cause of a lasting `busy`](bugs/K14-audits-after-a-partition.md) is fixed. Service returns from an overload in about 5 s, which still misses the limit. |
| Q29 | A file's path is said never to leave, but is its name. | The page on security now says which part leaves. |
| Q30 | Five small disagreements. | The OpenAPI file has the limit of `deadline_ms`, and the sample config has 2MiB. The other three were wording: 400 for too many descriptors in the features format, 404 for a repeated removal by name, and what `unverified` counts. |
