# A repeated replacement put back a text that a rival had changed

**Found by** the tester of the core, a model, in a random record on 104 peers. Random races of two to four replacements then lost a text about once in 1,000, without any fault. Version 0.5.0 has it too.

**How it showed.** A replacement by Y had saved its listing, and had yet to end the old one. A second, by X and with new rights, had saved its own, and had yet to end Y.
Y was sent again without texts. All three got 200, and the name ended with the old rights. A script with slow lines showed it 8 times of 8.

**Cause.** The third request saw that X had replaced Y, and dropped Y's label. But Y still carried a tombstone for the live old listing, so `work_out` let it catch up with that, which copied its inherited texts back in.

**Fix.** A listing that a rival has replaced does not catch up. The rival took over from both. The tester proposed this line, and 8,067 random races on a build with it lost nothing.

**Cost.** None.

**Test.** `Replacements.OneThatIsRepeatedKeepsTheTextOfARivalThatHasTakenOverFromItsFirstTry`, in which 5 of 8 names lost the text before.
