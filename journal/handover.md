# The handover: freeze, copy, retire

**Problem.** A word's postings must move while it is written and read, while its holders die, and while peers know
different vocabularies.

| option | writes during the move | what decides the plan | reads during the move |
| --- | --- | --- | --- |
| starting design: write twice | to the word and the successor | the range's Paxos, which then has to know about words | one |
| **freeze** | to the successor only | one DHT entry, used as a write-once register | the word, then the successor |

We built only the second. Publishing is what ruins the search tail, and a list that is due to split is the one taking
most writes, so doubling those was the wrong place to pay. A frozen list also makes copying simple: a cursor over image
keys means the same at every holder. The price is a second round trip for lookups in that word.

## Why it is safe

1. A new first holder has every write that was ever acknowledged, and proposes the plan that it stores before any other.
   So once one plan is saved, no other is.
2. No posting goes to a successor before the plan is at every holder. A lookup that starts after that posting was
   acknowledged therefore meets the plan, whichever holder it asks.
3. A holder with a plan that lost sends a lookup to an empty word, which is harmless. Ids derive from a plan's content, so
   that word never belongs to the winner.
4. The final entry is written only after the copy is saved. It is a fact as soon as one peer has it, so it can be gossiped
   before it is saved, and a holder that missed it can write it for itself.

## Holes found while checking that

- **A tombstone has no code, so a split cannot route it.** The first sketch copied tombstones. The next left them
  behind, which [leaked postings](leftover-postings.md). The copier now gives them to every successor.
  Tombstones written *during* the move are routed by the record's codes, and outrank the copier's postings.
- **A lookup must not remember which words it has asked.** With two stripes merging into one pool, it can read the pool
  for the first stripe, then find the second retired. That stripe's postings may have reached the pool after the read.
  Duplicates are dropped only within one step.
- **A holder reads the list first and the fate second,** or a deleted list could pass for an empty one.
- **A scan that ends early looks like a finished copy** if the range was dropped or damaged. The copier checks after each
  chunk that it is still the first holder.

## Things that fell out

- *Ranks are not needed.* A successor's id is a hash of its predecessors', and a pool follows its whole family, so there
  are no cycles.
- *Nor is a founding protocol for a seed vocabulary.* A seed that only some peers had would be unsafe: the others would
  write to the first word, which nobody reads. Offering each plan as an ordinary handover is safe at any time.
- *Nor is a message for offering plans.* An offer is a write that the guard takes up and refuses, so it gets the DHT's
  routing, batching and retries.

`tests/index/handover_test.cpp` cuts a holder's power after every step at which any peer stores something, for each rule.

## A plan that only some holders have

In 2 of about 15,000 seeds a peer reported a handover in progress for ever. A proposal had reached it, but not the holder
that led the range next, so nobody took the plan up. Answers stayed right. Every 30 s a holder now offers such plans to the
first holder again, and both seeds pass with that change alone.

## The rules in 0.7.0

### The handover

The word's first holder carries out every rule in the same way, from a **plan** that names the successors. The plan and its progress are stored beside the list, so
whichever peer becomes first holder goes on from the last checkpoint, about a second back.

| phase | begins when | a write | a lookup |
| --- | --- | --- | --- |
| proposed | the first holder stores the plan | waits until the word is frozen | reads the word, then the successor |
| frozen | every holder has saved the plan | goes to the successor | reads the word, then the successor |
| retired | every posting is saved at its successor | goes to the successor | reads the successor |

The newest tombstones go to all the successors, where they stop any posting that arrives late. If an older one stayed behind, its late posting is never returned, and the next search that meets it deletes it.

On retirement the plan joins the vocabulary, and the holders delete the list. They keep the plan for good, and hand it to any peer that still comes to the word.
In a network of several regions they keep the list for 3 s more, so that searches need no second [far clock](juries.md) while the news spreads.

### After a recovery

A word whose range is [being refilled](../docs/formats/repair.md) takes no new plan and does not retire. Its holders store any retirement of it again that they hear of.

If `mosaic recover` leaves two sides working, each may retire the same word in its own way. When they meet, both plans stand, so no posting has to move.
New postings follow the plan with the lower fingerprint. Lookups and removals also follow the other, its **rival**, which doubles their cost under that word for good.
A side that still has the word's list hands it over by the other side's plan.
