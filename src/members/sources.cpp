#include "members/sources.h"

#include <fmt/format.h>

#include "dht/consensus/lineage.h"
#include "dht/dht.h"
#include "dht/directory/directory.h"

namespace mosaic::members {

Sources::Sources(Runtime& runtime, dht::Dht& dht, Papers& papers, std::vector<Address> contacts)
    : runtime_(runtime), dht_(dht), papers_(papers), contacts_(std::move(contacts)), started_(runtime.clock.now()) {}

uint64_t Sources::lineage_root() const { return next_root_.value_or(dht_.lineage().root()); }

bool Sources::heeds(Address peer, uint64_t its_root, bool has_same_key) {
  if (its_root == 0 || its_root == lineage_root()) {
    return true;
  }
  if (lineage_root() == 0) {
    // The side that it has just left may call before its contacts answer.
    return is_contact(peer) || runtime_.clock.now() >= started_ + dht::Lineage::kTimeToMeetKin;
  }
  if (papers_.credentials().is_rejoining && is_contact(peer) && !next_root_) {
    next_root_ = its_root;
    if (!has_same_key) {
      brought_along_ = papers_.forget_expulsions();
    }
    return true;
  }
  // A guest passes nothing on, and needs a key even to be turned away.
  return dht_.lineage().is_invited() || (papers_.card().role != Role::hold && !papers_.key());
}

void Sources::note_caught_up() {
  const Ledger& ledger = papers_.ledger();
  for (const Order& order : std::exchange(brought_along_, {})) {
    if (!ledger.ends_any_sponsor(order.text().expulsion())) {
      papers_.add(order);
    } else {
      runtime_.log.warn(
          fmt::format("an order of the past that this peer leaves would shut out members of the network that it joins, "
                      "so it stays behind. The stewards can give it again: {:?}",
                      fmt::format("{}", fmt::join(order.in_words(), " "))));
    }
  }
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
  return are_most(directory.remembered_peers()) || are_most(directory.peers_near({}, directory.peer_count()));
}

}  // namespace mosaic::members
