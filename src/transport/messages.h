// The terms in which peers call each other.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "runtime/clock.h"
#include "runtime/network.h"

namespace mosaic::transport {

// Which machine the peer at that address is on, if that is known.
using Machines = std::function<std::optional<uint32_t>(Address)>;

// Drawn at random each time a peer starts. Never zero.
enum class Incarnation : uint64_t { unknown = 0 };

// Known to invited peers only.
using NetworkSecret = std::array<uint8_t, 32>;

// Whoever listens at `address` gets the request. A wrong or unknown incarnation only costs a round trip.
struct Contact {
  Address address;
  Incarnation incarnation = Incarnation::unknown;
};

// A waiting request is handled before any of a later class, though no class starves.
enum class Priority : uint8_t { control, search, write, background };
inline constexpr size_t kPriorities = 4;

// Ids: 1-19 replication, 20-39 routing, 40-59 index, 60-79 search.
struct Method {
  uint8_t id;
  Priority priority;
};

inline constexpr size_t kMaxMessageBytes = size_t{256} * 1024;

struct Reply {
  Incarnation from;
  std::string body;
  // The replier's `Rpc::queue_delay` as it replied.
  Duration queue_delay{};
  // Without the time spent at either end.
  Duration round_trip{};
  // The peer is alive but overloaded, and no handler saw the request. Only with `CallOptions::tell_busy`.
  bool busy = false;
};

struct Request {
  Contact from;
  std::string body;
  // May be kept and called later, at most once, while the Rpc lives. Without a call the caller times out.
  std::function<void(std::string body)> reply;
};

struct CallOptions {
  // A request that is still queued at the other peer after this long is dropped there.
  Duration timeout = 1s;
  // Whether to send again after a silence. Callers that hedge through other peers turn it off. A message of
  // several datagrams is still asked for once after each progress, since most of it has probably arrived.
  bool resend = true;
  // How long the handler normally keeps the request on purpose. That much silence is not taken for loss.
  Duration expected_hold = 0s;
  // If the request fits one datagram, it and its reply wake nobody at their first try. Each may then take
  // kLongestPatientWait longer, which `expected_hold` must allow for.
  bool patient = false;
  // Whether a `busy` ends the call. Otherwise the request is sent again later, as after a silence.
  bool tell_busy = false;
};

using ReplyHandler = std::function<void(std::optional<Reply>)>;

struct Traffic {
  uint64_t messages = 0;
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
};

// Since the start, without calls to oneself. The arrays are indexed by priority.
struct Counters {
  std::array<Traffic, kPriorities> sent;
  std::array<Traffic, kPriorities> received;
  // Requests, replies and receipts, by the id of their method. Under 0 are those that only introduce two peers.
  boost::container::flat_map<uint8_t, uint64_t> datagrams_by_method;
  // Requests answered `busy`, or given up because the caller had stopped waiting.
  std::array<uint64_t, kPriorities> requests_dropped{};
  uint64_t datagrams_resent = 0;
  // Forged, replayed, of another network or of another format version.
  uint64_t datagrams_rejected = 0;
  uint64_t timeouts = 0;
  // Requests and replies that were not sent, since they had over kMaxMessageBytes.
  uint64_t messages_too_large = 0;
};

}  // namespace mosaic::transport
