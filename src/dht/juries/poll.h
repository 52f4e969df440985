#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "dht/juries/jury_list.h"

namespace mosaic::dht {

inline constexpr int kSummonsesOfAHearing = 18;

// What one kind of a peer's polls shares.
struct PollContext {
  PollContext(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
      : runtime(runtime), rpc(rpc), directory(directory), list(runtime.clock, rpc, directory) {}

  // How long until the time has come, and every holder has had time to follow any leap to it.
  Duration wait_to_tell(Duration time) const;

  Runtime& runtime;
  transport::Rpc& rpc;
  const Directory& directory;
  JuryList list;
  // Calls outlive their polls, because the replies that come too late show who is slow.
  std::list<transport::Rpc::Call> calls;
};

// One hearing or one telling: the summonses, and the count of their replies.
class Poll : public std::enable_shared_from_this<Poll> {
 public:
  using Odds = transport::RetryAccount::Odds;

  // Each summons is the `matter` with some juries. `has_enough` is asked whenever another jury has answered.
  Poll(PollContext& context, Summons matter, std::function<bool(const Poll&)> has_enough);

  // Jurors that give this time or a later one are not counted.
  void count_only_before(Duration time) { bar_ = time; }

  // Asks a majority of each jury's voters and two that have no queue, and later any new ones that their replies name.
  void summon(std::span<const Jury> juries);
  // Asks all voters that have not been counted, of the juries that have not answered.
  // With `odds`, the retry account pays for each message.
  void summon_again(std::span<const Jury> juries, std::optional<Odds> odds);
  // Ends with enough answers, which it returns true for. Or else once the last summonses are late or all answered.
  Task<bool> wait();

  bool has_answered(Jury jury) const;
  bool has_any_answered(std::span<const Jury> juries) const;
  bool have_all_answered(std::span<const Jury> juries) const;
  // Of all the replies.
  Duration latest() const { return latest_; }
  size_t messages_paid_for() const { return paid_; }

 private:
  struct Vote {
    Incarnation juror;
    Epoch epoch;
    uint64_t rebuild;
  };
  struct Count {
    std::vector<Incarnation> asked;
    std::vector<Vote> votes;
    bool has_answered = false;
  };

  void send(std::span<const Jury> juries, bool to_all_voters, std::optional<Odds> odds);
  void call(const JuryVoter& voter, Summons summons);
  void take_reply(const Summons& summons, Incarnation from, std::string_view body);
  void count(Jury jury, Incarnation from, const Testimony::Item& item);

  PollContext& context_;
  const Summons matter_;
  std::function<bool(const Poll&)> has_enough_;
  std::map<Jury, Count> counts_;
  Duration latest_{};
  Duration bar_ = Duration::max();
  size_t unanswered_ = 0;
  size_t paid_ = 0;
  Time late_at_;
  std::optional<Promise<>> woken_;
};

}  // namespace mosaic::dht
