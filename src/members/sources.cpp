#include "members/sources.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/consensus/lineage.h"
#include "dht/dht.h"
#include "dht/directory/directory.h"

namespace mosaic::members {
namespace {

// Far shorter than a recovery, which could hide the first lineage.
constexpr Duration kPoll = 100ms;
// At a founding, most peers of the network may ask at once.
constexpr ptrdiff_t kRememberedAskedAtOnce = 8;

// These two kinds end whatever they do not list, and their drafts knew only their own side.
bool may_come_along(const wire::Order& order, const Ledger& ledger) {
  return !order.has_stewards() && !(order.has_expulsion() && ledger.ends_any_sponsor(order.expulsion()));
}

}  // namespace

Sources::Sources(Runtime& runtime, dht::Dht& dht, Papers& papers, std::vector<Address> contacts)
    : runtime_(runtime),
      dht_(dht),
      papers_(papers),
      contacts_(std::move(contacts)),
      started_(runtime.clock.now()),
      has_joined_(dht.lineage().root() != 0) {
  joining_.spawn(await_joining());
}

Task<> Sources::await_joining() {
  for (follow_the_dht(); !has_joined_; follow_the_dht()) {
    co_await Sleep(runtime_.clock, kPoll, kPoll);
  }
}

void Sources::follow_the_dht() {
  const uint64_t root = dht_.lineage().root();
  if (!has_joined_ && root != 0) {
    has_joined_ = papers_.lineage_root() == 0 || papers_.lineage_root() == root;
  }
  if (has_joined_) {
    papers_.note_joined(root);
  }
}

bool Sources::is_astray() const { return !has_joined_ && dht_.lineage().root() != 0; }

uint64_t Sources::lineage_root() {
  follow_the_dht();
  return papers_.lineage_root();
}

bool Sources::heeds(Address peer, uint64_t its_root) {
  if (its_root == 0 || its_root == lineage_root()) {
    has_met_kin_ = true;
    papers_.give_back();
    return true;
  }
  const dht::Lineage& own = dht_.lineage();
  // The side that it has just left may call before its contacts answer.
  const bool is_asked = is_contact(peer) || runtime_.clock.now() >= started_ + dht::Lineage::kTimeToMeetKin;
  if (own.root() == its_root || (own.root() == 0 && is_asked)) {
    papers_.change_sides(its_root);
    return true;
  }
  if (own.root() == 0) {
    return false;
  }
  is_parted_from_a_contact_ |= is_contact(peer) && !own.is_invited();
  if (own.is_invited()) {
    return true;
  }
  // A guest needs a key even to be turned away, and gets none without the orders.
  const bool needs_its_key = papers_.card().role != Role::hold && !papers_.key() && !has_met_kin_;
  if (needs_its_key) {
    papers_.borrow();
  }
  return needs_its_key;
}

void Sources::note_caught_up() {
  if (bring_along(nullptr)) {
    on_expulsions_to_judge_();
  }
}

bool Sources::bring_along(const std::vector<Standing>* holders) {
  const Ledger& ledger = papers_.ledger();
  bool has_kept_any = false;
  for (const std::string& bytes : papers_.take_brought_along()) {
    const std::optional<Order> order = Order::parse(bytes);
    bool fits = order && may_come_along(order->text(), ledger);
    if (fits && order->text().has_expulsion() && !ledger.has(order->id())) {
      if (holders == nullptr && papers_.card().role == Role::hold) {
        papers_.keep_bringing(bytes);
        has_kept_any = true;
        continue;
      }
      // Its stewards judged what their own side could do without.
      fits = holders != nullptr && std::ranges::none_of(*holders, [&](const Standing& holder) {
               return ledger.is_ended_by(order->text().expulsion(), holder);
             });
    }
    if (fits) {
      papers_.add(*order);
    }
    if (order && !ledger.has(order->id())) {
      runtime_.log.warn(
          fmt::format("an order of the past that this peer leaves does not fit the members or stewards of the network "
                      "that it joins, so it stays behind. The stewards can give it again: {:?}",
                      fmt::format("{}", fmt::join(order->in_words(), " "))));
    }
  }
  return has_kept_any;
}

bool Sources::is_named_by_operator(const Order& first) const {
  const std::optional<PublicKey>& named = papers_.credentials().first_steward;
  return named && first.count_signers(bytes_of(*named)) > 0;
}

bool Sources::may_begin_with(const Order& first) const {
  return papers_.credentials().first_steward ? is_named_by_operator(first) : papers_.credentials().is_founder;
}

// An invite names only peers that were there before, so by that way an order comes from the founder, not a newcomer.
bool Sources::believes(const Order& first, Address voucher) {
  if (papers_.credentials().first_steward) {
    return is_named_by_operator(first);
  }
  const dht::Directory& directory = dht_.directory();
  if (directory.peers().at_address(voucher) ||
      std::ranges::count(directory.remembered_peers(), voucher, &dht::PeerInfo::address) > 0) {
    vouchers_[voucher] = first.id();
  }
  return is_contact(voucher) || do_most_vouch_for(first.id());
}

std::vector<Address> Sources::possible_vouchers() {
  std::vector<Address> unheard;
  for (const dht::PeerInfo& peer : dht_.directory().remembered_peers()) {
    if (!vouchers_.contains(peer.address)) {
      unheard.push_back(peer.address);
    }
  }
  std::vector<Address> chosen = contacts_;
  std::ranges::sample(unheard, std::back_inserter(chosen), kRememberedAskedAtOnce, runtime_.random);
  return chosen;
}

// A peer that lacks the traffic key knows only those that it remembers.
bool Sources::do_most_vouch_for(const OrderId& first) const {
  const dht::Directory& directory = dht_.directory();
  const auto are_most = [&](const std::vector<dht::PeerInfo>& peers) {
    return 2 * std::ranges::count_if(peers,
                                     [&](const dht::PeerInfo& peer) {
                                       const auto shown = vouchers_.find(peer.address);
                                       return shown != vouchers_.end() && shown->second == first;
                                     }) >
           std::ssize(peers);
  };
  // Copying a large directory takes milliseconds, and this runs for most replies that a peer without stewards gets.
  const size_t listed = directory.peer_count();
  return are_most(directory.remembered_peers()) ||
         (2 * vouchers_.size() > listed && are_most(directory.peers_near({}, listed)));
}

}  // namespace mosaic::members
