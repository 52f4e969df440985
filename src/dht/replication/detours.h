#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dht/context.h"
#include "dht/replication.pb.h"

namespace mosaic::dht {

// Carries the requests of a write, and asks the key's other holders about one that is overdue. They answer as soon as
// another peer leads in its place, which gossip takes seconds to tell a large network, or if they can reach it, and
// then pass the request on. Among many machines some pairs always fail to reach each other.
class Detours {
 public:
  // A holder may get such a request twice.
  static constexpr std::array kMethods{method::kWrite, method::kBackgroundWrite, method::kForward};

  struct Errand {
    PeerInfo holder;
    // Any of the keys that it holds.
    Key key;
    // One of kMethods.
    transport::Method method;
    Duration timeout{};
    // How long the holder keeps such a request on purpose, in a healthy network.
    Duration usual_hold{};
    // See `CallOptions::patient`.
    bool patient = false;
    // An overdue call ends without a reply once one of these has another first holder.
    std::vector<Key> led_keys;
  };

  // Runs, perhaps often, while a write of this peer or of an inquirer is overdue at a holder.
  using OnOverdue = std::function<void(Incarnation holder, bool is_silent)>;

  Detours(Context& context, OnOverdue on_overdue);

  // As Rpc::call. A detour is taken only if the holder answers another peer while this one hears nothing from it, so a
  // dead holder is sent no second copy.
  Task<std::optional<transport::Reply>> call(Errand errand, std::string body);
  // Through whom a forward for that key would go now, if the holder is silent. It takes none from a peer outside the
  // key's range, so ranges that differ in this need calls of their own.
  std::optional<PeerInfo> go_between(Incarnation holder, Key key, transport::Method method = method::kForward) const;
  // REQUIRES: the directory knows the new route.
  void epoch_changed() { answer_inquiries(); }

 private:
  // What all calls to one holder have found out since its last reply.
  struct Silence {
    // Those that have reached it, the latest first.
    std::vector<PeerInfo> go_betweens;
    Time next_inquiry{};
    size_t inquiries = 0;
  };
  struct Trip;
  struct Asked {
    wire::Inquiry inquiry;
    Time until;
    std::function<void(std::string)> reply;
  };

  void watch(Trip& trip);
  void inquire(Trip& trip, Silence& silence, bool is_silent);
  void take_detour(Trip& trip, const PeerInfo& go_between);

  Task<> take_inquiry(Asked asked);
  // Replies if there is news. `reached` has just answered this peer.
  bool answer(const Asked& asked, Incarnation reached) const;
  void answer_inquiries(Incarnation reached = Incarnation::unknown);
  Task<> pass_on(wire::Relay relay, std::function<void(std::string)> reply);

  Context& context_;
  OnOverdue on_overdue_;
  std::map<Incarnation, Silence> silences_;
  Time last_timely_reply_ = Time::min();
  // Others' inquiries, oldest first, and the holders that this peer is trying to reach for them.
  std::deque<Asked> asked_;
  std::set<Incarnation> probed_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
