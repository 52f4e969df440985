// Spreads facts that can be merged in any order to every peer. See docs/formats/routing.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "dht/peer_info.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

class Partners;

enum class TopicId : uint8_t { peers, routes, vocabulary };
inline constexpr size_t kTopicCount = 3;
inline constexpr size_t kMaxFactBytes = size_t{16} * 1024;

// News that would do lasting harm if it were false, and so needs the word of two peers.
struct Surprise {
  Key place{};
  // As much of it as `Topic::stance_on` needs.
  std::string gist;
  // They should know of it, as should the holders of the place.
  std::vector<PeerId> named{};
  // One word is then enough, if other peers know nothing of the subject either.
  bool displaces_nothing = false;
};

enum class Stance : uint8_t { none, denies, confirms };

// How a fact stands to the others at its place.
enum class Kinship : uint8_t {
  // If it is outdated before its turn, it is passed over.
  none,
  // Amendments may follow, so what has replaced it goes in its turn.
  basis,
  // It differs from the fact before only in what `Topic::abridge` keeps.
  amendment,
};

// A set of facts, stored however its owner likes. Each fact has a place on the ring, and places are evenly spread.
// Peers that have merged the same facts must end up holding the same bytes.
class Topic {
 public:
  using Visitor = std::function<void(std::string_view fact)>;

  virtual ~Topic() = default;
  // Facts arrive in any order, repeated, and perhaps malformed. Report what changes to `Gossip::added` and `removed`.
  virtual void merge(std::string_view fact) = 0;
  // Visits the facts whose place is in `places`, a thousandth of the ring or less, in any order.
  virtual void scan(Range places, const Visitor& visit) const = 0;
  // Visits the facts at one place, to pass them on as news. It may visit others too.
  virtual void recall(Key place, const Visitor& visit) const { scan(Range::around(place, Range::kMaxDepth), visit); }
  // A few bytes from which a peer that holds any version since the basis can restore an amendment.
  virtual std::string abridge(std::string_view fact) const { return std::string(fact); }
  // That fact, or a later one. Nothing if this peer lacks the basis. The bytes may be malformed.
  virtual std::optional<std::string> restore(std::string_view /*abridged*/) const { return std::nullopt; }
  // Whether its news may save up a link's allowance for long, so that a burst of it need not wait.
  virtual bool is_urgent() const { return false; }
  // Nothing if one peer's word is enough for the fact, or it is no news.
  virtual std::optional<Surprise> surprise_in(std::string_view /*fact*/) const { return std::nullopt; }
  // What this peer knows of a fact that `teller` has told another. The gist may be malformed.
  virtual Stance stance_on(std::string_view /*gist*/, Address /*teller*/) const { return Stance::none; }
};

struct Telling {
  // Nothing if it is not known.
  std::optional<transport::Contact> teller;
  // The teller's `Screen::sources`.
  std::span<const Address> sources{};
};

// Stands between other peers' facts and the topics.
class Screen {
 public:
  virtual ~Screen() = default;
  // If so, it may merge the fact later.
  virtual bool holds_back(TopicId topic, std::string_view fact, const Telling& telling) = 0;
  // The peers that brought the last facts which were held back and then merged.
  virtual std::vector<Address> sources() const = 0;
  // Of the facts that are held back, those that are likely to be merged in a moment.
  virtual size_t fresh_count() const = 0;
};

class Gossip {
 public:
  // Nobody calls a client: it asks for its news.
  Gossip(Runtime& runtime, transport::Rpc& rpc, bool client_only);
  ~Gossip();

  // The topic must live as long as the event loop runs this peer.
  void add_topic(TopicId id, Topic& topic);
  // The topic now holds this fact, whether it was made here, merged or read from disk. Spreads it.
  void added(TopicId id, Key place, std::string_view fact, Kinship kinship = Kinship::none);
  // The topic no longer holds a fact that was `added`.
  void removed(TopicId id, Key place, std::string_view fact);
  // Spreads a fact that peers need not agree on, such as a tombstone that each forgets in its own time.
  void announce(TopicId id, Key place, std::string_view fact, Kinship kinship = Kinship::none);

  // Null for none. It must live until it is replaced.
  void set_screen(Screen* screen);
  // Null unless it has been added.
  const Topic* topic(uint32_t id) const;
  // For a fact that another peer has told in some other message. REQUIRES: the topic has been added.
  void hear(TopicId id, std::string_view fact);
  // Likewise, but past the screen. It is not passed back to `source`.
  void merge(TopicId id, std::string_view fact, transport::Incarnation source);

  // Catches up by difference with each partner.
  void compare_soon(TopicId id);

  // Leaves this share of the usual allowances. News grows with a network, so a small one then lags as a large one
  // would.
  void limit_allowances(double share);

  // The network has queues that explain this much silence.
  void excuse_lateness(Duration excuse);

  // Called once, by the directory.
  void start(Partners& partners);
  // Whether this run has, at least once, got all that another peer knew.
  bool caught_up() const;
  // How long this peer has been calling others without any reply.
  Duration unanswered_for() const;
  uint64_t facts_received() const;

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace mosaic::dht
