#pragma once

#include <map>

#include "members/lobby.h"
#include "members/order_transfer.h"

namespace mosaic::members {

// Keeps a peer's orders and key level with those of the peers that it meets. At rest it sends nothing.
class Exchange {
 public:
  Exchange(Lobby& lobby, Papers& papers);

  // `handler` runs when a holder has said that this peer is shut out.
  void on_refusal(std::function<void()> handler) { on_refusal_ = std::move(handler); }
  // Null for none. It ends the comparisons that are under way.
  void set_sources(Sources* sources) {
    comparisons_.clear();
    sources_ = sources;
  }

  // Fetches what that peer has. If this one is a holder, that peer then does the same. Repeats are paced.
  void compare_with(Address peer) { begin(peer, Cause::own); }
  // The same for one that is most likely dead, at a slower pace.
  void try_silent(Address peer) { begin(peer, Cause::silence); }
  // The same at once. True if that peer has the same orders and key as this one, on its disk.
  Task<bool> agrees_with(Address peer);
  // Whether this run has had all the orders of another peer, since it began or `suspect_a_gap` was called.
  bool has_compared() const { return has_compared_; }
  bool needs_comparing() const { return !has_compared_ || (sources_ != nullptr && sources_->is_astray()); }
  void suspect_a_gap() {
    has_compared_ = false;
    suspected_at_ = clock_.now();
    digest_before_gap_ = papers_.ledger().digest();
  }
  // How often such a first comparison has brought orders.
  uint64_t gaps_filled() const { return gaps_filled_; }

 private:
  // Each has its own share of the comparisons, so that neither the dead nor former members can use up all.
  enum class Cause : uint8_t { own, silence, request };

  void begin(Address peer, Cause cause);
  Task<> compare(Address peer, bool is_silent);
  // Orders and key. Nothing unless that peer has answered and is believed.
  Task<std::optional<Fetched>> fetch(Address peer, bool is_silent);
  void seek_vouchers_soon();
  void warn_of(Address peer, const Fetched& fetched);
  void answer_orders(const transport::Request& request);
  void answer_key(const transport::Request& request);

  struct Comparison {
    Time began;
    Cause cause = Cause::own;
    // Nothing is to be learnt from that peer, so it is not asked again for a while.
    bool was_futile = false;
    TaskScope task;
  };

  Lobby& lobby_;
  Clock& clock_;
  Papers& papers_;
  std::function<void()> on_refusal_ = [] {};
  Sources* sources_ = nullptr;
  bool has_compared_ = false;
  Time suspected_at_ = Time::min();
  uint64_t digest_before_gap_ = papers_.ledger().digest();
  uint64_t gaps_filled_ = 0;
  Time grants_paid_at_ = Time::min();
  Time next_warning_ = Time::min();
  std::map<Address, Comparison> comparisons_;
  Duration pause_before_seeking_{};
  Timer seeking_{clock_};
};

}  // namespace mosaic::members
