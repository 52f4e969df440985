# Five laptops that woke lifted the floor of three servers

**Found by** the tester of votes, a model, on real peers. 0.5.0 has it too.

**How it showed.** Two servers and five laptops that had yet to sleep filled the list of seven machines. A third server joined. While it was down, all five laptops turned part-time. The floor went, and one machine could then acknowledge a publish alone.

**Cause.** A full list takes no further machine, and kept no trace of those left out.

**Fix.** A full list no longer changes, so being full is that trace. It needs no new field. Peers of 0.5.0 still shorten the list.

| option | why it lost |
| --- | --- |
| A longer list | It only moves the limit, and every configuration of a large network pays for it. |
| An eighth place as the mark for "there were more" | It would spare networks of exactly seven machines, but a range's seven voters could no longer fill the list. By reading, each range of a large network would need one more epoch. |
| Refill the list from the directory | The directory forgets a server that is down. |
| Count the machines, and lift the floor once all but two of that many are part-time | Laptops that come later would be counted for the servers. |

**Cost.** One or two servers with so many laptops that seven machines have run together keep the floor, until an operator gives `--allow-one-machine` as the health advises. At first that cost was our reason to leave the bug open. But writes that wait lose nothing, and such a network already waits on its first night.

**Test.** `SettingTheFloor.AThirdServerCountsThoughLaptopsHaveFilledTheList`, which was an expected failure. It now also lifts that floor.
