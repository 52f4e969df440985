#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "dht/consensus/replica.h"
#include "dht/context.h"

namespace mosaic::dht {

class Replicas;

// Proves without a clock that no epoch had dropped a holder when a question came: a majority of the voters,
// asked afterwards, still stands by it. A lease cannot show that to a machine that was frozen with its clock.
// See tests/models/confirming.pml.
class Confirmer {
 public:
  Confirmer(Context& context, Replicas& replicas);

  // See ReplicaView::confirm. It gives up after about a second, or when the lease ends.
  Future<std::vector<Key>> confirm(std::vector<Key> keys);
  // The questions that were waiting for the range to settle begin again at once.
  void epoch_changed(Range range);

 private:
  using EpochOfRange = std::pair<Range, Epoch>;
  struct Waiter {
    std::vector<Key> open;
    std::vector<Key> confirmed;
    Promise<std::vector<Key>> result;
  };
  // Serves the questions that came before its first message, and no others.
  struct Round {
    Round(std::vector<Waiter> waiting, Clock& clock) : waiters(std::move(waiting)), over(clock), again(clock) {}

    std::vector<Waiter> waiters;
    Promise<> over;
    Timer again;
    Time give_up_at{};
    // The other voters that have vouched.
    std::map<EpochOfRange, std::set<Incarnation>> vouched;
    std::vector<transport::Rpc::Call> calls;
  };

  Task<> run_round();
  // Asks as many voters as a majority still needs. A repeat asks all, or one more under congestion, and the account
  // pays for each. Returns how long they may take.
  Duration ask(Round& round, bool is_repeat);
  void ask_again_after(Round& round, Duration wait);
  std::vector<const Member*> quickest_first(const Config& config, const std::set<Incarnation>& vouched) const;
  void hear(Round& round, transport::Contact voter, const std::vector<EpochOfRange>& claims,
            const transport::Reply& reply);
  void release_waiters(Round& round, bool give_up);
  wire::ConfirmationReply answer(Incarnation holder, const wire::Confirmation& question);

  Context& context_;
  Replicas& replicas_;
  // For the round that is about to begin.
  std::vector<Waiter> next_;
  std::list<Round> under_way_;
  std::map<Incarnation, Time> unanswered_since_;
  TaskScope rounds_;
};

}  // namespace mosaic::dht
