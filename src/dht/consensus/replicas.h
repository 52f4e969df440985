#pragma once

#include <functional>
#include <map>
#include <vector>

#include "dht/consensus/clearance.h"
#include "dht/consensus/config_claims.h"
#include "dht/consensus/confirmer.h"
#include "dht/consensus/horizon.h"
#include "dht/consensus/lineage.h"
#include "dht/consensus/overruled_copies.h"
#include "dht/consensus/replica.h"
#include "dht/context.h"
#include "dht/juries/juror.h"
#include "dht/replica_view.h"

namespace mosaic::dht {

// This peer's replicas, which never overlap, and the spreading of decided configurations. Each is kept for good, so
// that a former voter can answer an old epoch with a newer one. Do not keep a pointer to one across a wait.
class Replicas : public ReplicaView, public JurySeats {
 public:
  // Loads the replicas that earlier runs left. `on_change` runs after each adoption, with the range's earlier
  // configuration if one was known. It must not adopt anything.
  Replicas(Context& context, std::function<void(Replica&, const std::optional<Config>& earlier)> on_change);

  static bool are_any_in(const Store& store);

  std::map<Key, Replica>& all() { return replicas_; }
  const std::map<Key, Replica>& all() const { return replicas_; }
  Lineage& lineage() { return lineage_; }
  Clearance& clearance() { return clearance_; }
  Horizon& horizon() { return horizon_; }
  const Juror& juror() const { return juror_; }
  // Of a lease that is asked for until `length` after that moment.
  Duration end_of_promise(Time heard, Duration length);
  OverruledCopies& overruled() { return overruled_; }
  Replica* containing(Key key);
  const Replica* containing(Key key) const;
  std::vector<const Replica*> overlapping(Range range) const;
  // Null unless exactly this range and epoch is the newest known.
  Replica* at(Range range, Epoch epoch);
  Replica* at(const Config& config) { return at(config.range, config.epoch); }

  // Takes in a decided configuration, unless something as new is known. Gives up data that is no longer needed.
  void adopt(const Config& config);
  // The same for another peer's word. What is in doubt is adopted later or never, and only `settle` waits for that.
  void hear(transport::Contact from, const Config& config) { claims_.hear(from, config); }
  void hear(transport::Contact from, const wire::Configs& configs);
  void hear(const wire::Peer& from, const wire::Configs& configs);
  Task<> settle(transport::Contact from, Config config) { return claims_.settle(from, std::move(config)); }
  Task<> settle(transport::Contact from, wire::Configs configs);
  // Adopts the configurations, and tells their members and `others`.
  void announce(const wire::Configs& configs, std::vector<PeerInfo> others);
  void announce(const wire::DecidedEdit& decided, const std::vector<PeerInfo>& members);
  // Tells a peer that is behind.
  void teach(transport::Contact contact, const Replica& replica);
  // For a message that names an epoch other than the newest known: adds to `newer` what its sender lacks, up to a
  // page. The sender gets the rest as it asks again.
  wire::Verdict answer_mismatch(Range range, Epoch epoch, wire::Configs& newer) const;
  // Durable after the store's next sync.
  void save(const Replica& replica);
  // False if the store refuses the entries, which makes a holder unfit.
  bool store(Replica& replica, const Batch& entries);
  // Makes the copy a leftover, unless the range may have use for it.
  void drop_unneeded_data(Replica& replica);
  // Deletes the copy, if it is a leftover. An overruled one is a leftover too, but stays.
  void drop_leftover(Replica& replica);
  // See Dht::drop_overruled.
  Task<bool> drop_overruled(Range range);

  // Stores, answers and votes for nothing from now on, and lets the next run vouch for this one's copies and votes.
  Task<> close_store();
  bool is_closed() const { return is_closed_; }

  // Call it about once a second.
  void tick();

  bool is_member(transport::Contact peer, const Config& config) const;
  // Where the peers may be found: at their named addresses, and at any newer ones that gossip has brought.
  std::vector<transport::Contact> contacts(const std::vector<PeerInfo>& peers) const;
  std::vector<transport::Contact> contacts(const Config& config) const;

  bool can_answer(Key key) const override;
  Future<std::vector<Key>> confirm(std::vector<Key> keys) override { return confirmer_.confirm(std::move(keys)); }
  bool is_past_its_end(Key key) const override { return lease_end(key) <= context_.rpc.shared_clock().now(); }
  bool is_long_unable(Key key) const override;
  std::optional<Duration> lease_end(Key key) const override;
  uint32_t admissions() const override { return admissions_; }
  void count_read(Key key) override;
  std::optional<Seat> seat_at(Key key) const override;
  Task<bool> remember(Duration time) override;

 private:
  // For the ranges that this peer knows in those very epochs. It is taught the others.
  void hear(transport::Contact from, const wire::DecidedEdit& decided);
  void adopt_if_newer(const Config& config);
  // Call it before adopting the configuration.
  void note_copies_overruled_by(const Config& config);
  // Holders that have kept a quorum among themselves hear of a forced recovery only from the routes.
  void ask_if_rebuilt(const Replica& replica);
  Task<> learn_from(transport::Contact contact, Config known);
  // Makes room for `range`, leaving the rest of a wider replica behind as outdated parts.
  std::optional<Replica> carve(Range range);
  Replica& install(Replica replica);
  void load_notes();
  void publish_route(Replica& replica);
  // For a witness of a range that has three serving holders.
  Duration time_to_keep_copy(const Config& config) const;
  // Makes it a leftover, unless the range's history lists it.
  void give_up_copy(Replica& replica);
  void make_leftover(Replica& replica);
  // An overruled copy stays one.
  void set_leftover(Replica& replica, bool is_leftover) const;
  // Replies only if the configurations are on disk.
  Task<> learn(transport::Request request);
  Task<> tell(transport::Contact contact, transport::Method method, std::string news);

  Context& context_;
  std::function<void(Replica&, const std::optional<Config>&)> on_change_;
  std::map<Key, Replica> replicas_;
  uint32_t admissions_ = 0;
  OverruledCopies overruled_{context_.store};
  Lineage lineage_{context_, replicas_};
  Confirmer confirmer_{context_, *this};
  ConfigClaims claims_{context_, *this};
  Clearance clearance_{context_};
  Horizon horizon_{context_.clock(), context_.store, context_.rpc.shared_clock()};
  Juror juror_{context_.rpc, *this};
  bool is_closed_ = false;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
