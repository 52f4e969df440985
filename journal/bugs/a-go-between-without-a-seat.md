# Beside a broken path, some ranges save no write

```sh
tests/promises/check run --dir DIR --peers 12 --machines 6 --partitions --faults lose_machine_for_good broken_paths --rounds 4 --seed 7210 --rate 8
```

Three pairs of machines could not reach each other, and two ranges of 36 refused every write for the six minutes that this lasted. Most publishes need one of those, so most were `busy`. Nothing was lost.

**Cause.** Since b95f70fc a holder takes a forward only from a member of its range. `Detours` kept one go-between for each silent holder, and used it for all their ranges. Where it had no seat the holder refused, and a refusal is an answer, so no other was sought.

**Why no test saw it.** A founding gives all the ranges that two peers share the same holders, and so does growth. Only repairs mix them. The same fault passed on two new networks, and failed after 22 minutes of other faults.
Our first two simulated tests passed for that reason too.

**Fix.** `Detours` remembers every go-between that has reached the holder. A forward takes the latest that holds its range, and ranges with different ones get messages of their own. Nothing changes while no go-between is known.
Trusting the go-between's word on who had sent the forward would have been shorter, but lets any holder write to any range again.

`Detours.LetFirstHoldersReachOthersInAllTheRangesThatTheyShare` fails without the fix. The command above failed once without it, and passed once with it.
