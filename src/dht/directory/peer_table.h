#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "dht/directory/landscape.h"
#include "dht/directory/peer_index.h"
#include "dht/directory/recent_losses.h"
#include "dht/directory/ring_table.h"
#include "dht/directory/table_watcher.h"
#include "dht/gossip/gossip.h"
#include "dht/peer_info.h"
#include "dht/release.h"
#include "runtime/ipv6.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

// What a peer says of itself, for operators to see. No decision of the network rests on it.
struct Condition {
  bool slow : 1 = false;
  bool full : 1 = false;
  // One of its ranges has for some seconds been unable to take writes.
  bool stalled : 1 = false;
  // It is listed as gone by its own wish, and serves until others have taken over.
  bool leaving : 1 = false;
  // Only peers that it has called reach it, so what it holds counts as no copy.
  bool unreachable : 1 = false;
  // It holds a range that a recovery rebuilt, and that is not whole yet.
  bool mending : 1 = false;
  // It has records that the network may lack, or speaks for a client that has. Searches are partial meanwhile.
  bool owes_records : 1 = false;

  bool operator==(const Condition&) const = default;
};

// Further fields of a peer's fact, to which later releases may add. Unknown ones are passed on, or digests would never
// agree.
struct FactTail : boost::intrusive_ref_counter<FactTail, boost::thread_unsafe_counter> {
  static constexpr size_t kMaxBytes = 512;

  explicit FactTail(std::string_view given) : bytes(given) {}

  std::string bytes;
};

struct PeerRow {
  // The next two fields use its padding.
  [[no_unique_address]] PeerInfo info;
  Condition condition{};
  // The highest that the run speaks.
  Level level = 0;
  // Orders the claims about one peer. Only the peer itself raises it, to contradict one that is out of date, so it
  // rests on neither a disk nor a calendar. Zero marks hearsay.
  uint32_t stamp = 0;
  // Zero unless the peer is gone. Otherwise one more than the table's age, in seconds, when it heard.
  uint32_t gone_at = 0;
  // Null if there is none.
  boost::intrusive_ptr<const FactTail> tail{};

  // Nothing if it is malformed. `age_seconds` is the table's.
  static std::optional<PeerRow> parse(std::string_view fact, uint32_t age_seconds);

  bool gone() const { return gone_at != 0; }
  // By its own word. Hearsay may come from a configuration that lay on a disk for months, so it only gives an address.
  bool alive() const { return stamp != 0 && !gone(); }
  // See PeerInfo::is_part_time.
  bool is_part_time() const;
  // It has yet to fill a range whose route names it.
  bool is_refilling() const;
  // A peer is full some time before that.
  bool refuses_writes() const;
  // It passes on clients' datagrams, and may take them at an IPv6 address too.
  bool relays() const;
  std::optional<Ipv6Host> ipv6_host() const;
  // See Directory::is_out.
  bool is_out() const { return (gone() && !condition.leaving) || condition.slow; }
  RingOrder order() const { return {static_cast<uint64_t>(info.id), 0}; }
  std::string fact() const;
};

// The peers topic: the newest known run of every peer that is not a client.
class PeerTable : public Topic {
 public:
  using Mates = std::set<std::pair<Address, PeerId>>;

  // The latest claim that another run has this peer's id, and how many such claims have come.
  struct OtherRun {
    PeerInfo info;
    size_t claims = 0;
  };

  PeerTable(Runtime& runtime, Gossip& gossip, const PeerInfo& self, Level level, bool client_only,
            std::function<void()> on_change);

  void merge(std::string_view fact) override;
  // A peer must always have stamps left with which to contradict a claim.
  std::optional<Surprise> surprise_in(std::string_view fact) const override;
  Stance stance_on(std::string_view gist, Address teller) const override;
  void scan(Range places, const Visitor& visit) const override;
  void recall(Key place, const Visitor& visit) const override;
  // An amendment changes only a run's stamp and flags.
  std::string abridge(std::string_view fact) const override;
  std::optional<std::string> restore(std::string_view abridged) const override;
  // Routes keep naming the holders that are out, so readers rely on these facts to avoid them.
  bool is_urgent() const override { return true; }

  // Keeps an unknown peer's address until its own word arrives. Meanwhile it is neither counted nor spread.
  void mention(const PeerInfo& peer);
  void report_gone(const PeerInfo& peer);
  void report_staying();
  // These spread this peer's condition if it has changed. The first leaves the others' parts as they are.
  void declare(Condition condition);
  void declare_unreachable(bool is_unreachable);
  void declare_mending(bool is_mending);
  void declare_owing_records(bool owes);
  void declare_part_time(bool is_part_time);
  void declare_refilling(bool is_refilling);
  void declare_taking_writes_though_full(bool does);
  void declare_area(uint32_t area);
  void declare_relaying(std::optional<Ipv6Host> ipv6_host);
  void forget_long_gone();
  // For a client whose news nobody believes. Of two runs of a peer, it then takes the one that it hears of last.
  void stop_disputing() { disputes_ = false; }
  void set_watcher(TableWatcher* watcher) { watcher_ = watcher; }

  const PeerInfo& self() const { return self_; }
  bool is_client() const { return client_only_; }
  const OtherRun& other_run() const { return other_run_; }
  const PeerRow* find(PeerId id) const { return rows_.find({static_cast<uint64_t>(id), 0}); }
  const RingTable<PeerRow>& rows() const { return rows_; }

  // With the area that it has last announced.
  PeerInfo located(PeerInfo peer) const;

  // Zero if it is not gone.
  Duration gone_for(const PeerRow& row) const { return row.gone() ? 1s * (age_seconds() + 1 - row.gone_at) : 0s; }

  // Whether so many peers have lately gone without leaving that a partition is the likeliest cause.
  bool has_mass_outage() const { return losses_.are_a_mass_outage(alive_); }

  // These leave out peers that are not alive.
  size_t count() const { return alive_; }
  // Those whose highest level is this or a later one.
  size_t count_from(Level level) const;
  // Visits them as they follow the key on the ring, once round or until `goes_on` returns false.
  void walk(Key key, const std::function<bool(const PeerRow&)>& goes_on) const;
  std::vector<PeerInfo> near(Key key, size_t count) const;
  std::vector<PeerInfo> sample(size_t count) const;
  const std::set<PeerId>& owing_records() const { return owing_records_; }
  // Whether any of those has said so for less than that long. Short pauses count too.
  bool has_new_debtor(Duration patience) const;
  size_t machine_count() const { return machines_.size(); }
  // Those with a peer that is not part-time, and one such peer for each of up to `count` of them.
  size_t steady_machine_count() const { return steady_machines_; }
  std::vector<PeerInfo> sample_steady_machines(size_t count) const;
  const Headcount& regions() const { return regions_; }
  const Headcount& areas() const { return areas_; }
  const Landscape& landscape() const;
  // The peers of this machine.
  const Mates& mates() const { return mates_; }
  // The peer of that machine with the lowest address, or null.
  const PeerRow* first_on(uint32_t machine);
  std::optional<PeerInfo> at_address(Address address) const;

  // A random peer that is not alive, more likely one that went lately.
  std::optional<PeerInfo> sample_missing() const;

 private:
  struct Missing {
    PeerId peer{};
    uint32_t gone_at = 0;

    RingOrder order() const { return {static_cast<uint64_t>(peer), 0}; }
  };
  struct Machine {
    uint32_t alive = 0;
    uint32_t steady = 0;
    // Nothing if it has gone, until somebody asks for the next.
    std::optional<Mates::value_type> first;
  };

  void count_in(const PeerRow& row);
  void count_out(const PeerRow& row);
  uint32_t age_seconds() const;
  void consider(PeerRow claim);
  // A few at a time. `cutoff` is like PeerRow::gone_at.
  void forget_gone_before(int64_t cutoff);
  // Every run starts with stamp 1, so a client's row of an ended run may outrank that of the present one. Nobody
  // fetches a client's rows, so it hands that one in, for the peer to outbid.
  void dispute(PeerId id);
  void store(const PeerRow& row);
  void declare_in_tail(char flag, bool is_set);
  void declare_tail(char flags, std::optional<Ipv6Host> ipv6_host);
  void change_own_condition(const std::function<void(Condition&)>& change);

  Runtime& runtime_;
  Gossip& gossip_;
  PeerInfo self_;
  const Level level_;
  const bool client_only_;
  const Time started_;
  std::function<void()> on_change_;
  TableWatcher* watcher_ = nullptr;
  RingTable<PeerRow> rows_;
  // The other peers that are not alive.
  RingTable<Missing> missing_;
  PeerIndex alive_by_address_;
  PeerIndex alive_by_machine_;
  size_t alive_ = 0;
  std::map<Level, size_t> alive_at_level_;
  RecentLosses losses_{runtime_.clock};
  boost::unordered_flat_map<uint32_t, Machine> machines_;
  size_t steady_machines_ = 0;
  Headcount regions_;
  Headcount areas_;
  mutable Landscape landscape_;
  // Whether it was worked out in a mass outage. Nothing if the peers have changed since.
  mutable std::optional<bool> landscape_for_outage_;
  Mates mates_;
  std::set<PeerId> owing_records_;
  struct Debt {
    Time since;
    Time last_stated;
  };
  std::map<PeerId, Debt> debts_;
  OtherRun other_run_;
  bool disputes_ = true;
  std::set<PeerId> disputed_;
  Timer dispute_timer_{runtime_.clock};
  Timer forget_timer_{runtime_.clock};
};

}  // namespace mosaic::dht
