// Whom a peer gossips with. Each peer keeps up links to two random peers, and follows those that others keep up to it.
// Links are replaced now and then, which keeps the graph connected.
//
// In a large network only the gateway of each machine does so, with other gateways. Its mates each keep up one link,
// to a parent that ranks before them. They form a tree, in which a fact reaches each once and stays on the machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "dht/gossip/feed.h"
#include "dht/gossip/partners.h"
#include "dht/routing.pb.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

inline constexpr Duration kKeepAlive = 4s;

// A period that grows with the network, as the news does, so that a peer's share of the messages stays level.
struct Period {
  Duration for_each_peer;
  Duration least;
  Duration most;
  // Up to this size it stays at its least.
  int64_t few_peers = 0;

  Duration at(size_t peers) const {
    return std::clamp(for_each_peer * (static_cast<int64_t>(peers) - few_peers), least, most);
  }
};

struct Link {
  enum class Purpose : uint8_t {
    news,
    // Tries an address that is believed dead. If it answers, the link lasts at least until both ends have compared.
    long_shot,
    // Only finds out whether a peer is alive.
    probe,
    // Only tells the other end that it has lost its place.
    farewell,
  };

  transport::Contact contact;
  Purpose purpose = Purpose::news;
  Time made;
  // When this end began to keep the link up, if it does.
  std::optional<Time> kept_since;
  // Until when the other end is taken to keep it up.
  Time followed_until;
  // What the other end says of itself.
  bool is_mate = false;
  bool has_parent = false;

  Feed feed;
  Topics gaps;
  bool is_pulled = false;
  Time last_pulled = Time::min();

  std::optional<transport::Rpc::Call> call;
  Time last_told;
  bool told_in_full = false;
  // When this end last called, or replied that it keeps the link up.
  Time last_kept_up;
  bool answered = false;
  int failures = 0;
  Time failing_since;

  bool healthy() const { return answered && failures == 0; }
  bool is_long_shot() const { return purpose == Purpose::long_shot && !answered; }

  void meet(transport::Incarnation run) {
    contact.incarnation = run;
    feed.meet(run);
  }
};

class Links {
 public:
  Links(Runtime& runtime, Partners& partners, Address self, bool client_only);

  std::map<Address, Link>& all() { return links_; }

  // Makes and ends links as is due, and returns when to look again.
  Time review();
  // The caller's lasting link, or null if it gets none.
  Link* accept(transport::Contact caller, const wire::News& news);
  // Fills in what the other end should know of this peer.
  void describe_self(wire::News& news) const;
  void heard(Link& link, const wire::News& news);
  // A call went unanswered. It may end the link, and report the partner unless its silence `is_excused`.
  void failed(Link& link, bool is_excused);
  // The other end has said that it keeps the link up.
  void follow(Link& link) const;

  size_t network_size() const;
  bool is_large() const;
  bool shares_machine() const;
  bool wants_parent() const { return wants_parent_; }
  bool is_parent(const Link& link) const { return is_kept(link) && ranks_before(link); }
  // Whether it may be only a stopgap, or lead to a newcomer, so that this peer does not rely on it.
  bool is_secondary(const Link& link) const { return goes_by_machine() && !(link.kept_since && fits(link)); }
  // How many it would keep. The gateway of a large network's only machine keeps none.
  size_t links_wanted() const;

 private:
  Time now() const { return runtime_.clock.now(); }
  bool goes_by_machine() const { return is_large() && !client_only_; }
  bool ranks_before(const Link& link) const { return link.is_mate && link.contact.address < self_; }
  bool is_kept(const Link& link) const;
  bool fits(const Link& link) const;
  bool is_on_errand(const Link& link) const;
  size_t other_peers() const;
  std::optional<transport::Contact> next_candidate(bool has_stopgaps);
  void rotate();
  void keep(std::optional<transport::Contact> contact, Link::Purpose purpose);
  bool make_room_for(Address caller, const wire::News& news);
  bool is_to_blame(const Link& silent) const;

  template <typename Test>
  size_t count(Test test) const;
  template <typename Test>
  void release_oldest_beyond(size_t most, Test test);

  Runtime& runtime_;
  Partners& partners_;
  const Address self_;
  const bool client_only_;
  const Time started_;
  size_t size_by_hearsay_ = 0;

  std::map<Address, Link> links_;
  bool has_parent_ = false;
  bool wants_parent_ = false;
  Time flood_until_ = Time::min();
  Time last_heard_ = Time::min();
  Time last_given_up_ = Time::min();
  int attempts_ = 0;
  Time next_attempt_ = Time::min();
  Time next_rotation_;
  Duration long_shot_gap_;
  Time next_long_shot_;
};

}  // namespace mosaic::dht
