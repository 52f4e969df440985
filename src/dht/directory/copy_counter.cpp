#include "dht/directory/copy_counter.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "dht/config.h"

namespace mosaic::dht {
namespace {

constexpr size_t kRoutesForEachLook = 4096;

}  // namespace

void CopyCounter::set_makeup(std::optional<Makeup> makeup) {
  if (std::exchange(makeup_, makeup) != makeup) {
    changes_.reset();
  }
}

const CopyCounter::Count& CopyCounter::look(std::vector<PeerInfo> silent) {
  const bool all_is_well = count_.fewest_copies >= kHolders && count_.full.empty() && count_.confined_ranges == 0;
  if (looks_to_skip_ > 0) {
    --looks_to_skip_;
  } else if (!all_is_well || alarms() != alarms_ || silent != silent_) {
    count_now(std::move(silent));
  }
  return count_;
}

const CopyCounter::Count& CopyCounter::count_now(std::vector<PeerInfo> silent) {
  if (changes() == changes_ && silent == silent_) {
    return count_;
  }
  changes_ = changes();
  alarms_ = alarms();
  silent_ = std::move(silent);
  looks_to_skip_ = routes_.rows().size() / kRoutesForEachLook;
  count_peers();
  routes_.rows().ascend({}, [this](const RouteRow& route) {
    count(route);
    return true;
  });
  // Hearsay may be months old, and a peer that starts again on an empty folder has a new id.
  std::erase_if(count_.lost, [this](const Lost& lost) {
    const bool is_hearsay = lost.row.stamp == 0 && std::ranges::find(silent_, lost.row.info) == silent_.end();
    return (is_hearsay && !lost.is_missed) || has_successor(lost);
  });
  count_.are_short_of_slow_peers =
      count_.short_ranges * peers_.count() <= count_.slow.size() * count_.ranges * kHolders * 5 / 4;
  return count_;
}

std::vector<PeerInfo> CopyCounter::live_among(std::vector<PeerInfo> holders) const {
  std::erase_if(holders,
                [this](const PeerInfo& holder) { return unwell_.contains(holder.id) && unwell_.at(holder.id); });
  return holders;
}

bool CopyCounter::has_successor(const Lost& lost) const {
  return last_at_address_.at(lost.row.info.address).info.id != lost.row.info.id;
}

void CopyCounter::find_successors() {
  last_at_address_.clear();
  for (const Lost& lost : count_.lost) {
    last_at_address_.emplace(lost.row.info.address, lost.row);
  }
  // A peer that leaves is listed as gone while it still runs, and so after any that it has found at its address.
  const auto recency = [](const PeerRow& row) {
    return std::tuple(row.alive(), row.stamp != 0, row.gone_at, bool{row.condition.leaving});
  };
  peers_.rows().ascend({}, [&](const PeerRow& row) {
    if (const auto last = last_at_address_.find(row.info.address);
        last != last_at_address_.end() && recency(row) > recency(last->second)) {
      last->second = row;
    }
    return !last_at_address_.empty();
  });
}

void CopyCounter::count_peers() {
  count_ = {};
  unwell_.clear();
  unreachable_.clear();
  machines_.clear();
  peers_.rows().ascend({}, [&](const PeerRow& row) {
    machines_[row.info.id] = row.info.machine;
    if (row.condition.unreachable && std::ranges::find(silent_, row.info) == silent_.end()) {
      unreachable_[row.info.id] = row.info;
    }
    if (row.condition.leaving) {
      return true;
    }
    if (!row.alive() || std::ranges::find(silent_, row.info) != silent_.end()) {
      unwell_[row.info.id] = count_.lost.size();
      machines_.erase(row.info.id);
      count_.lost.push_back({row});
      return true;
    }
    if (row.condition.slow) {
      count_.slow.push_back(row.info);
    }
    if (row.condition.full) {
      count_.full.push_back(row.info);
      unwell_[row.info.id] = std::nullopt;
    }
    if (row.condition.stalled) {
      count_.stalled.push_back(row.info);
    }
    if (row.condition.mending) {
      count_.mending.push_back(row.info);
    }
    return true;
  });
  // After a restart, only the configurations name a missing peer that holds nothing.
  for (const PeerInfo& peer : silent_) {
    if (peers_.find(peer.id) == nullptr && unwell_.try_emplace(peer.id, count_.lost.size()).second) {
      count_.lost.push_back({{.info = peer}});
    }
  }
  find_successors();
  const bool any_gone =
      std::ranges::any_of(count_.lost, [this](const Lost& lost) { return lost.row.gone() && !has_successor(lost); });
  count_.wanted_copies =
      peers_.count() < kHolders && (makeup_ ? makeup_->is_of_three : !any_gone) ? kMinCopies : kHolders;
}

void CopyCounter::count(const RouteRow& route) {
  // A newcomer never hears of peers that went before it came. In a large network the search would cost too much, and
  // an unknown holder is more likely one whose news is late.
  const bool doubts_strangers = peers_.count() < kLeastPeersForTeams;
  size_t dead = 0;
  size_t full = 0;
  size_t unreachable = 0;
  for (const PeerId holder : routes_.holders(route)) {
    unreachable += note_if_unreachable(holder) ? 1 : 0;
    const auto unwell = unwell_.find(holder);
    if (unwell == unwell_.end()) {
      dead += doubts_strangers && peers_.find(holder) == nullptr ? 1 : 0;
    } else if (const std::optional<size_t> place = unwell->second) {
      count_.lost[*place].is_missed = true;
      ++dead;
    } else {
      ++full;
    }
  }
  const size_t copies = route.holder_count - dead;
  const size_t within_reach = copies - std::min(copies, unreachable);
  count_.fewest_copies = count_.ranges++ == 0 ? within_reach : std::min(count_.fewest_copies, within_reach);
  count_.short_ranges += within_reach < count_.wanted_copies ? 1 : 0;
  count_.confined_ranges += is_confined(route) ? 1 : 0;
  // A route leaves out the holders that are filling, and those take writes too.
  if (copies < kMinCopies && (dead > 0 || peers_.count() < kMinCopies)) {
    ++count_.broken_ranges;
  } else if (copies - full < kMinCopies && (full > 0 || peers_.count() < count_.full.size() + kMinCopies)) {
    ++count_.full_ranges;
  }
}

bool CopyCounter::note_if_unreachable(PeerId holder) {
  const auto found = unreachable_.find(holder);
  if (found != unreachable_.end() && std::ranges::count(count_.unreachable, found->second) == 0) {
    count_.unreachable.push_back(found->second);
  }
  return found != unreachable_.end();
}

bool CopyCounter::is_confined(const RouteRow& route) const {
  std::optional<uint32_t> only;
  for (const PeerId holder : routes_.holders(route)) {
    if (const auto known = machines_.find(holder); known != machines_.end()) {
      if (only && *only != known->second) {
        return false;
      }
      only = known->second;
    }
  }
  return only && (peers_.machine_count() >= kMachinesToSpareOne || (makeup_ && makeup_->needs_two_machines));
}

}  // namespace mosaic::dht
