#include "dht/directory/copy_counter.h"

#include <algorithm>

#include "dht/config.h"

namespace mosaic::dht {
namespace {

constexpr size_t kRoutesAtOnce = 4096;

uint16_t low_bits(PeerId id) { return static_cast<uint16_t>(id); }

}  // namespace

const std::optional<CopyCounter::Count>& CopyCounter::advance(std::vector<PeerInfo> silent) {
  const bool all_is_well = last_ && last_->fewest_copies >= kHolders && last_->full.empty();
  if (next_row_ || !all_is_well || alarms() != alarms_ || silent != silent_) {
    count_part(std::move(silent), kRoutesAtOnce);
  }
  return last_;
}

const CopyCounter::Count& CopyCounter::count_now(std::vector<PeerInfo> silent) {
  if (next_row_) {
    next_row_.reset();
    last_.reset();
  }
  count_part(std::move(silent), routes_.rows().size());
  return *last_;
}

void CopyCounter::count_part(std::vector<PeerInfo> silent, size_t routes) {
  if (!next_row_) {
    if (last_ && changes() == changes_ && silent == silent_) {
      return;
    }
    changes_ = changes();
    alarms_ = alarms();
    silent_ = std::move(silent);
    begin();
  }
  size_t counted = 0;
  const bool is_done = routes_.rows().ascend(*next_row_, [&](const RouteRow& route) {
    if (counted++ == routes) {
      next_row_ = route.order();
      return false;
    }
    count(route);
    return true;
  });
  if (is_done) {
    for (Lost& lost : counting_.lost) {
      lost.is_missed = missed_.contains(lost.row.info.id);
    }
    // Hearsay may be months old.
    std::erase_if(counting_.lost, [](const Lost& lost) { return lost.row.stamp == 0 && !lost.is_missed; });
    counting_.are_short_of_slow_peers =
        counting_.short_ranges * peers_.count() <= counting_.slow.size() * counting_.ranges * kHolders * 5 / 4;
    last_ = std::move(counting_);
    next_row_.reset();
  }
}

std::vector<PeerInfo> CopyCounter::live_among(std::vector<PeerInfo> holders) const {
  std::erase_if(holders, [this](const PeerInfo& holder) { return dead_.contains(holder.id); });
  return holders;
}

void CopyCounter::begin() {
  next_row_ = RingOrder{};
  counting_ = {};
  may_be_unwell_.reset();
  dead_.clear();
  full_.clear();
  missed_.clear();
  peers_.rows().ascend({}, [&](const PeerRow& row) {
    if (row.condition.leaving) {
      return true;
    }
    if (!row.alive() || std::ranges::find(silent_, row.info) != silent_.end()) {
      dead_.insert(row.info.id);
      may_be_unwell_.set(low_bits(row.info.id));
      counting_.lost.push_back({row});
      return true;
    }
    if (row.condition.slow) {
      counting_.slow.push_back(row.info);
    }
    if (row.condition.full) {
      counting_.full.push_back(row.info);
      full_.insert(row.info.id);
      may_be_unwell_.set(low_bits(row.info.id));
    }
    if (row.condition.stalled) {
      counting_.stalled.push_back(row.info);
    }
    return true;
  });
  // A peer that starts again on an empty folder has a new id.
  if (peers_.count() < kLeastPeersForTeams) {
    std::erase_if(counting_.lost, [this](const Lost& lost) {
      const std::optional<PeerInfo> successor = peers_.at_address(lost.row.info.address);
      return successor && successor->id != lost.row.info.id;
    });
  }
  const bool any_gone = std::ranges::any_of(counting_.lost, [](const Lost& lost) { return lost.row.gone(); });
  counting_.wanted_copies = peers_.count() < kHolders && !any_gone ? kMinCopies : kHolders;
}

void CopyCounter::count(const RouteRow& route) {
  // A newcomer never hears of peers that went before it came. In a large network the search would cost too much, and
  // an unknown holder is more likely one whose news is late.
  const bool doubts_strangers = peers_.count() < kLeastPeersForTeams;
  size_t dead = 0;
  size_t full = 0;
  for (const PeerId holder : routes_.holders(route)) {
    if (!doubts_strangers && !may_be_unwell_[low_bits(holder)]) {
      continue;
    }
    if (dead_.contains(holder) || (doubts_strangers && peers_.find(holder) == nullptr)) {
      missed_.insert(holder);
      ++dead;
    } else if (full_.contains(holder)) {
      ++full;
    }
  }
  const size_t copies = route.holder_count - dead;
  counting_.fewest_copies = counting_.ranges++ == 0 ? copies : std::min(counting_.fewest_copies, copies);
  counting_.short_ranges += copies < counting_.wanted_copies ? 1 : 0;
  // A route leaves out the holders that are filling, and those take writes too.
  if (copies < kMinCopies && (dead > 0 || peers_.count() < kMinCopies)) {
    ++counting_.broken_ranges;
  } else if (copies - full < kMinCopies && (full > 0 || peers_.count() < full_.size() + kMinCopies)) {
    ++counting_.full_ranges;
  }
}

}  // namespace mosaic::dht
