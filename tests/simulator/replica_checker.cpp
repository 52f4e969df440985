#include "tests/simulator/replica_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "search/records/stored_record.h"

namespace mosaic::simulator {
namespace {

// REQUIRES: they overlap, and are of one epoch.
bool show_one_decision(const dht::RangeStatus& one, const dht::RangeStatus& other) {
  const auto is_part_of = [](const dht::RangeStatus& part, const dht::RangeStatus& whole) {
    return part.outdated && (whole.outdated || whole.range.depth < part.range.depth);
  };
  const bool widths_fit =
      one.outdated || other.outdated ? is_part_of(one, other) || is_part_of(other, one) : one.range == other.range;
  return widths_fit && one.serving == other.serving && one.filling == other.filling && one.witnesses == other.witnesses;
}

bool has_been_rebuilt(Cluster& cluster, dht::Key key) {
  return std::ranges::any_of(cluster.running(), [key](Peer* peer) {
    return dht::era_of(peer->node->dht().holding(key).value_or(dht::Holding{}).epoch) > 0;
  });
}

}  // namespace

void ReplicaChecker::check_ranges(Moment now) {
  std::vector<std::pair<Peer*, dht::RangeStatus>> leased;
  for (Peer* peer : cluster_.running()) {
    dht::Status whole = peer->node->dht().status();
    told_ = std::max(told_, whole.told);
    for (dht::RangeStatus& status : whole.ranges) {
      record_decision(*peer, status);
      if (status.answers_reads && !cluster_.may_misjudge_leases(*peer)) {
        leased.emplace_back(peer, std::move(status));
      }
    }
  }
  for (const auto& [peer, status] : leased) {
    check_lease(*peer, status);
    if (!replicas_read_.emplace(peer->node->dht().self().incarnation, status.range, status.epoch).second) {
      continue;
    }
    for (const Image& image : images_) {
      if (status.range.contains(image.picture.id.key)) {
        check_record(*peer, image, now);
      }
    }
  }
}

void ReplicaChecker::check_image(const Image& image, Moment now) {
  for (Peer* peer : cluster_.running()) {
    check_record(*peer, image, now);
  }
}

void ReplicaChecker::record_decision(const Peer& peer, const dht::RangeStatus& status) {
  // The sides of a fork decide apart, and no overruled holder knows that it was dropped.
  if (checker_.is_forked() && dht::era_of(status.epoch) > 0) {
    return;
  }
  std::vector<dht::RangeStatus>& known = decisions_[status.epoch];
  bool is_new = true;
  for (const dht::RangeStatus& other : known) {
    is_new &= other.range != status.range || other.outdated != status.outdated;
    if (other.range.overlaps(status.range) && !show_one_decision(other, status)) {
      checker_.report("one decision", fmt::format("{} knows a second configuration of {} in epoch {}", peer.name(),
                                                  status.range.text(), status.epoch));
    }
  }
  if (is_new) {
    known.push_back(status);
  }
}

void ReplicaChecker::check_lease(Peer& peer, const dht::RangeStatus& status) {
  const dht::PeerInfo& self = peer.node->dht().self();
  for (auto later = decisions_.upper_bound(status.epoch); later != decisions_.end(); ++later) {
    for (const dht::RangeStatus& decided : later->second) {
      if (decided.range.overlaps(status.range) && std::ranges::count(decided.serving, self) == 0 &&
          std::ranges::count(decided.filling, self) == 0 && status.lease_end > std::max(decided.fence, told_)) {
        checker_.report(
            "lease", fmt::format("{} answers for {} in epoch {}, beyond the fence with which epoch {} has dropped it",
                                 peer.name(), status.range.text(), status.epoch, decided.epoch));
      }
    }
  }
}

bool ReplicaChecker::is_believed(Peer& holder, dht::Key key) {
  for (Peer* peer : cluster_.running()) {
    told_ = std::max(told_, peer->node->dht().status().told);
  }
  return std::ranges::any_of(holder.node->dht().status().ranges, [&](const dht::RangeStatus& status) {
    return status.answers_reads && status.range.contains(key) && status.lease_end > told_;
  });
}

void ReplicaChecker::check_record(Peer& peer, const Image& image, Moment now) {
  const Span read{.began = now, .ended = now};
  const Expected expected = image.history.of_image(read);
  const bool live = search::StoredRecord::read(peer.node->store(), image.picture.id).has_live_listing();
  // The lease comes last, since reading may reveal damage.
  if (expected == (live ? Expected::absent : Expected::present) && is_believed(peer, image.picture.id.key) &&
      !cluster_.may_misjudge_leases(peer) &&
      !(checker_.is_forked() && has_been_rebuilt(cluster_, image.picture.id.key))) {
    checker_.report(live ? "promise 3" : "promise 2", image, read,
                    fmt::format("{} would answer that it is {}", peer.name(), live ? "listed" : "not listed"));
  }
}

}  // namespace mosaic::simulator
