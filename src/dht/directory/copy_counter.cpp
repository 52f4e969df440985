#include "dht/directory/copy_counter.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

namespace mosaic::dht {

SomePeers SomePeers::of(const std::vector<PeerInfo>& peers) {
  SomePeers some{peers.size(), std::vector<Address>(std::min(peers.size(), kMostListed))};
  std::ranges::partial_sort_copy(peers | std::views::transform(&PeerInfo::address), some.first);
  return some;
}

CopyCounter::CopyCounter(Directory& directory)
    : directory_(directory), peers_(directory.peers()), routes_(directory.routes()) {
  routes_.rows().ascend({}, [this](const RouteRow& route) {
    route_added(route.range(), routes_.holders(route));
    return true;
  });
  peers_.rows().ascend({}, [this](const PeerRow& row) {
    review_troubles(row.info.id);
    return true;
  });
  directory.set_watcher(this);
}

void CopyCounter::peer_changed(PeerId peer) {
  review_troubles(peer);
  for (const RouteRow* route : routes_by_holder_.find(peer)) {
    tally(route->range(), describe(routes_.holders(*route)));
  }
}

void CopyCounter::route_added(Range range, std::span<const PeerId> holders) {
  tally(range, describe(holders));
  for (const PeerId holder : holders) {
    routes_by_holder_.add(holder, range);
    if (troubled_.contains(holder)) {
      review_troubles(holder);
    }
  }
}

void CopyCounter::route_erased(Range range, std::span<const PeerId> holders) {
  tally(range, {});
  for (const PeerId holder : holders) {
    routes_by_holder_.remove(holder, range);
    if (troubled_.contains(holder)) {
      review_troubles(holder);
    }
  }
}

// After a restart, only the configurations name a missing peer that holds nothing.
const PeerRow* CopyCounter::row_of(PeerId peer) const {
  if (const PeerRow* row = peers_.find(peer)) {
    return row;
  }
  const auto silent = std::ranges::find(silent_, peer, [](const PeerRow& row) { return row.info.id; });
  return silent != silent_.end() ? &*silent : nullptr;
}

bool CopyCounter::is_silent(const PeerRow& row) const {
  return std::ranges::count(silent_, row.info, &PeerRow::info) > 0;
}

bool CopyCounter::is_lost(const PeerRow& row) const {
  return !row.condition.leaving && (!row.alive() || is_silent(row));
}

void CopyCounter::set_silent(const std::vector<PeerInfo>& silent) {
  if (std::ranges::equal(silent, silent_, {}, {}, &PeerRow::info)) {
    return;
  }
  std::vector<PeerRow> changed = std::exchange(silent_, {});
  for (const PeerInfo& peer : silent) {
    changed.push_back(silent_.emplace_back(peer));
  }
  for (const PeerRow& row : changed) {
    peer_changed(row.info.id);
  }
}

void CopyCounter::review_troubles(PeerId peer) {
  if (const auto known = troubled_.extract(peer)) {
    for (auto& peers : by_trouble_) {
      peers.erase({known.mapped(), peer});
    }
  }
  const PeerRow* row = row_of(peer);
  if (row == nullptr || (row->condition == Condition() && !is_lost(*row))) {
    return;
  }
  troubled_[peer] = row->info.address;
  const auto note = [&](Trouble trouble, bool has_it) {
    if (has_it) {
      by_trouble_.at(trouble).emplace(row->info.address, peer);
    }
  };
  const auto holds = [&] { return !routes_by_holder_.find(peer, 1).empty(); };
  const bool is_present = !is_lost(*row) && !row->condition.leaving;
  note(kSlow, is_present && row->condition.slow);
  note(kFull, is_present && row->condition.full);
  note(kStalled, is_present && row->condition.stalled);
  note(kMending, is_present && row->condition.mending);
  note(kUnreachable, row->condition.unreachable && !is_silent(*row) && holds());
  note(kMissed, is_lost(*row) && holds());
  note(kAbsent, !is_present);
}

CopyCounter::Holders CopyCounter::describe(std::span<const PeerId> holders) const {
  Holders described{.listed = static_cast<uint8_t>(holders.size())};
  std::optional<uint32_t> machine;
  for (const PeerId holder : holders) {
    const PeerRow* row = row_of(holder);
    if (row == nullptr) {
      ++described.unknown;
    } else if (is_lost(*row)) {
      ++described.lost;
    } else {
      described.full += row->condition.full && !row->condition.leaving ? 1 : 0;
      described.refusing += row->refuses_writes() && !row->condition.leaving ? 1 : 0;
      described.not_serving += (row->condition.unreachable || row->is_refilling()) && !is_silent(*row) ? 1 : 0;
      described.share_a_machine = !machine || (described.share_a_machine && machine == row->info.machine);
      machine = row->info.machine;
    }
  }
  return described;
}

void CopyCounter::tally(Range range, Holders holders) {
  const UnusualRoute route{range.first, range.depth, holders};
  if (const UnusualRoute* before = unusual_routes_.find(route.order())) {
    if (--unusual_counts_.at(before->holders) == 0) {
      unusual_counts_.erase(before->holders);
    }
    unusual_routes_.erase(route.order());
  }
  if (holders != Holders()) {
    ++unusual_counts_[holders];
    unusual_routes_.put(route);
  }
}

CopyCounter::Count CopyCounter::count(const std::vector<PeerInfo>& silent, std::optional<Makeup> makeup) {
  set_silent(silent);
  const auto is_of_three = [&] {
    return makeup ? makeup->is_of_three : std::ranges::none_of(lost(), &PeerRow::gone, &Lost::row);
  };
  Count count{.wanted_copies = peers_.count() < kHolders && is_of_three() ? kMinCopies : kHolders,
              .slow = peers_with(kSlow),
              .full = peers_with(kFull),
              .stalled = peers_with(kStalled),
              .mending = peers_with(kMending),
              .unreachable = peers_with(kUnreachable),
              .missed = peers_with(kMissed)};
  for (const auto& [holders, ranges] : unusual_counts_) {
    add_ranges(count, holders, ranges, makeup);
  }
  if (const size_t usual = routes_.rows().size() - unusual_routes_.size(); usual > 0) {
    add_ranges(count, {}, usual, makeup);
  }
  count.are_short_of_slow_peers =
      count.short_ranges * peers_.count() <= count.slow.count * count.ranges * kHolders * 5 / 4;
  return count;
}

void CopyCounter::add_ranges(Count& count, Holders holders, size_t ranges, const std::optional<Makeup>& makeup) const {
  // A newcomer never hears of peers that went before it came, so an unknown holder counts as no copy. But in a large
  // network its news may only be late, which must not make its range seem broken.
  const size_t dead = holders.lost + (peers_.count() < kLeastPeersForTeams ? holders.unknown : 0);
  const size_t copies = holders.listed - dead;
  const size_t serving = holders.listed - holders.lost - holders.unknown - holders.not_serving;
  const bool must_spare_a_machine =
      peers_.machine_count() >= kMachinesToSpareOne || (makeup && makeup->needs_two_machines);
  count.fewest_copies = count.ranges == 0 ? serving : std::min(count.fewest_copies, serving);
  count.ranges += ranges;
  count.short_ranges += serving < count.wanted_copies ? ranges : 0;
  count.confined_ranges += holders.share_a_machine && must_spare_a_machine ? ranges : 0;
  // A route leaves out the holders that are filling, and those take writes too.
  if (copies < kMinCopies && (dead > 0 || peers_.count() < kMinCopies)) {
    count.broken_ranges += ranges;
  } else if (copies - holders.full < kMinCopies &&
             (holders.full > 0 || peers_.count() < count.full.count + kMinCopies)) {
    (copies - holders.refusing < kMinCopies ? count.full_ranges : count.nearly_full_ranges) += ranges;
  }
}

SomePeers CopyCounter::peers_with(Trouble trouble) const {
  const auto& peers = by_trouble_.at(trouble);
  SomePeers some{peers.size(), {}};
  std::ranges::copy(peers | std::views::keys | std::views::take(SomePeers::kMostListed),
                    std::back_inserter(some.first));
  return some;
}

std::vector<CopyCounter::Lost> CopyCounter::lost() const {
  std::vector<Lost> lost;
  for (const auto& absent : by_trouble_.at(kAbsent)) {
    const PeerRow& row = *row_of(absent.second);
    const bool is_missed = by_trouble_.at(kMissed).contains(absent);
    // Hearsay may be months old, and a peer that starts again on an empty folder has a new id.
    const bool is_hearsay = row.stamp == 0 && !is_silent(row);
    if (is_lost(row) && (is_missed || !is_hearsay) && !has_successor(row)) {
      lost.push_back({row, is_missed});
    }
  }
  return lost;
}

bool CopyCounter::has_successor(const PeerRow& lost) const {
  const Address address = lost.info.address;
  // A peer that leaves is listed as gone while it still runs, and so after any that it has found at its address.
  const auto recency = [](const PeerRow& row) {
    return std::tuple(row.alive(), row.stamp != 0, row.gone_at, bool{row.condition.leaving}, row.info.id);
  };
  const auto& absent = by_trouble_.at(kAbsent);
  for (auto other = absent.lower_bound({address, {}}); other != absent.end() && other->first == address; ++other) {
    if (recency(*row_of(other->second)) > recency(lost)) {
      return true;
    }
  }
  return !lost.alive() && peers_.at_address(address);
}

std::vector<PeerInfo> CopyCounter::live_among(std::vector<PeerInfo> holders) const {
  std::erase_if(holders, [this](const PeerInfo& holder) {
    const PeerRow* row = row_of(holder.id);
    return row != nullptr && is_lost(*row);
  });
  return holders;
}

}  // namespace mosaic::dht
