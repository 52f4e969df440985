# Five laptops that woke lifted the floor of three servers

**Found by** the tester of votes, a model, on real peers. 0.5.0 has it too.

**How it showed.** Two servers and five laptops that had yet to sleep filled the list of seven machines. A third server joined. While it was down, all five laptops turned part-time. The floor went, and one machine could then acknowledge a publish alone.

**Cause.** A full list takes no further machine, and kept no trace of those left out.

**Fix.** The list takes up to 15 machines. With more it keeps six and a mark, and no longer changes. The mark is an id that no peer has, so it needs no new field. Peers of 0.5.0 can still shorten the list.

| option | why it lost |
| --- | --- |
| A longer list alone | It only moves the limit, and every configuration of a large network pays for it. |
| A list of seven never changes | Built first. A server with eight laptops then kept its floor for good, and `PartTime.PeersThatSaySoLaterHandOverTheirVotes` failed. I had run only the tests of the floor. |
| Let the census lengthen a new network's lists | Built second. A network of 16 machines decided 266 epochs where a test allows 64. The founding now lists them. |
| Refill the list from the directory | The directory forgets a server that is down. |
| Count the machines, and lift the floor once all but two of that many are part-time | Laptops that come later would be counted for the servers. |

**Cost.** Up to 64 more bytes in each configuration of a network of 8 to 15 machines. One more epoch in each range for each of the 8th to 16th machines that joins, and once at the upgrade of a network of more than seven.
One server with 15 laptops that have yet to sleep keeps the floor, until an operator gives `--allow-one-machine` as the health advises.

**Test.** `SettingTheFloor.AThirdServerCountsThoughLaptopsHaveFilledTheList`, which was an expected failure. It now also lifts that floor. `SettingTheFloor.LaptopsTakeItBackUnlessTheyWereTooManyToList` has the mark, and cannot be built without it.
