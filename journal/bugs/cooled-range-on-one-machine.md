# A hot range that cooled kept all its copies on one machine

**Found by** the tester of large networks, a model. After two of three machines had rebooted, a range cooled from 31 holders to 6, all on the third, and was lost with it.

**Cause.** The last holders retired, whatever their machines, and after a reboot one machine's peers come first. A range with extra holders never looked for a better place.

**Fix.** One measure, `Spread`, counts a range's machines and then its regions, each up to four. Whenever a range has a holder too many, the one goes that adds least to it. A range
of any size looks for a better place while its spread is below the network's. The return of holders that were cut off together, which retired a
newcomer by age alone, now keeps the spread too.

**Cost.** None is known.

**Tests.** `Spread.ARangeThatCoolsKeepsItsMachines` and `Spread.AHotRangeLooksForTheMachinesThatItLacks`.
Both failed without the fix.
