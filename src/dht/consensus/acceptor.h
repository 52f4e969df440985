#pragma once

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// The voter's half of the one round of Paxos by which the voters of an epoch decide the next. It votes whether or not
// it has restarted: the proposer decides what that vote is worth. A recruit's vote counts towards no quorum: it
// is the recruit's consent to be named, which binds it until it learns of a later epoch.
class Acceptor {
 public:
  Acceptor(Context& context, Replicas& replicas);

 private:
  Task<wire::Vote> vote(transport::Contact from, wire::Proposal proposal);
  // These return the replica if it takes part, and otherwise put the reason in the vote.
  Replica* open_to(const wire::Proposal& proposal, const wire::RangeEpoch& at, wire::Vote& vote);
  Replica* vote_on_value(const wire::Proposal& proposal, wire::Vote& vote);
  Replica* vote_on_edit(const wire::Proposal& proposal, const wire::RangeEpoch& at, wire::Vote& vote);
  uint64_t room_to_stand_in() const;

  Context& context_;
  Replicas& replicas_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
