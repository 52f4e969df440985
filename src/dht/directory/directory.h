#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/directory/address_book.h"
#include "dht/directory/false_words.h"
#include "dht/directory/grades.h"
#include "dht/directory/live_routes.h"
#include "dht/directory/route_table.h"

namespace mosaic::dht {

// What this peer has heard of the network's peers and ranges. Any of it may be stale.
class Directory {
 public:
  struct ListedPeer {
    PeerInfo info;
    bool gone = false;
  };

  // Starts the gossip, which knocks at `contacts` and at the addresses that an earlier run left on disk.
  Directory(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, const PeerInfo& self, std::vector<Address> contacts,
            bool client_only, Level level = Release().highest);

  const PeerInfo& self() const { return peers_.self(); }

  // Keeps the route for the keys where it is the newest known, and spreads it. A repeat costs one table lookup.
  void learn(const Route& route);
  // For a range's members, at each epoch and about once a second. In a large network it spreads no change that is
  // likely to pass: one that only reorders the holders, or lacks some of those that are `expected_back`, or awaits a
  // newcomer among those.
  void publish(const Route& route, std::span<const PeerId> expected_back);
  // Whether a route that this one does not outrank says otherwise, and a few more epochs would outrank it.
  bool can_outbid(const Route& route) const;
  // The routes that outrank this one by more than that.
  std::vector<RouteName> far_above(Range range, Epoch epoch) const;
  // Forgets the route, and takes it no more. The ranges that it hid tell theirs again.
  void revoke(RouteName name);
  // The newest route known for the key, with the newest known run of each holder. After a split its range may be wider
  // than the true one. In a large network it may have holders that are suspended, and then most likely at its end.
  std::optional<Route> route(Key key) const;
  bool has_routes() const { return routes_.rows().size() > 0; }
  bool covers_ring() const { return routes_.covers_ring(); }
  // Call it when the key's known holders fail, or none is known. Asks a few other peers, and waits a moment.
  // Under overload every holder seems lost and no route is wrong, so it is paced, and the retry account pays.
  Task<> refresh(Key key, Time deadline);
  // Starts the same search without waiting for it.
  void refresh_in_background(Key key);
  // See RouteTable::on_later_era.
  void on_later_era(std::function<void()> handler) { routes_.on_later_era(std::move(handler)); }
  // Null for none.
  void set_watcher(TableWatcher* watcher) {
    peers_.set_watcher(watcher);
    routes_.set_watcher(watcher);
  }

  // The key's route and its holders' addresses, for another peer to `absorb`. Empty if there is no route.
  std::string describe_route(Key key) const;
  void absorb(std::string_view description);

  // The newest known run of a peer, even if it is gone. Clients are not listed.
  std::optional<PeerInfo> peer(PeerId id) const;
  bool is_gone(PeerId id) const;
  // Whether it is gone without leaving, or slow, and so has probably been suspended.
  bool is_out(PeerId id) const;
  // Spreads the news that this run has stopped or is leaving. A peer that is in fact alive contradicts it, unless it
  // reported itself.
  void report_gone(const PeerInfo& peer) { peers_.report_gone(peer); }
  // Takes back this peer's report of itself.
  void report_staying() { peers_.report_staying(); }
  // Spreads this peer's condition if it has changed.
  void declare(const Condition& condition) { peers_.declare(condition); }
  void declare_unreachable(bool is_unreachable) { peers_.declare_unreachable(is_unreachable); }
  void declare_mending(bool is_mending) { peers_.declare_mending(is_mending); }
  void declare_part_time(bool is_part_time) { peers_.declare_part_time(is_part_time); }
  void declare_refilling(bool is_refilling) { peers_.declare_refilling(is_refilling); }
  void declare_taking_writes_though_full(bool does) { peers_.declare_taking_writes_though_full(does); }
  void declare_area(uint32_t area) { peers_.declare_area(area); }
  void declare_relaying(std::optional<Ipv6Host> ipv6_host) { peers_.declare_relaying(ipv6_host); }
  void declare_owing_records(bool owes) { peers_.declare_owing_records(owes); }
  // Whether records are to be expected that the network lacks. Only their holder can say so, and so its word lapses.
  bool awaits_records() const;
  // See PeerTable::stop_disputing.
  void stop_disputing() { peers_.stop_disputing(); }
  // These peers are about to be shut out, so this one gives them no new seat. It replaces the last call's.
  void shun(std::set<PeerId> peers) { shunned_ = std::move(peers); }
  bool shuns(PeerId id) const { return shunned_.contains(id); }

  // These leave out peers that are gone, are only clients or were only seen in a route, and include this one otherwise.
  size_t peer_count() const { return peers_.count(); }
  // Up to `count` peers, as they follow the key on the ring.
  std::vector<PeerInfo> peers_near(Key key, size_t count) const { return peers_.near(key, count); }
  // Up to `count` distinct peers.
  std::vector<PeerInfo> random_peers(size_t count) const { return peers_.sample(count); }

  // See Gossip::caught_up.
  bool has_caught_up() const { return gossip_.caught_up(); }
  // Whether this peer has never heard of any other holder than the one at that address.
  bool knows_only(Address address) const;
  // See AddressBook::remembered_peers.
  std::vector<PeerInfo> remembered_peers() const { return addresses_.remembered_peers(); }

  // For the network view: up to `count` peers in ring order, starting at `from`.
  std::vector<ListedPeer> list_peers(PeerId from, size_t count,
                                     const std::function<bool(const PeerRow&)>& is_wanted = nullptr) const;

  // For readers that cannot afford the copies that `route` makes.
  const PeerTable& peers() const { return peers_; }
  const RouteTable& routes() const { return routes_; }
  const Grades& grades() const { return grades_; }
  FalseWords& false_words() { return false_words_; }

 private:
  // Gossip then has a budget, which the suspensions of one partition would use up for minutes.
  bool is_large() const;
  Task<> ask_for_route(PeerInfo peer, Key key);

  Clock& clock_;
  transport::Rpc& rpc_;
  Gossip& gossip_;
  PeerTable peers_;
  RouteTable routes_;
  LiveRoutes live_routes_{clock_, routes_};
  AddressBook addresses_;
  Grades grades_{clock_, rpc_, peers_};
  // When each range's route was last asked for, if that was lately.
  std::map<Range, Time> searched_;
  std::set<PeerId> shunned_;
  FalseWords false_words_;
  TaskScope questions_;
};

}  // namespace mosaic::dht
