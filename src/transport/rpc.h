// Encrypted, authenticated requests and replies between peers, over datagrams.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace mosaic::transport {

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

// Ids: 1-19 replication, 20-39 routing, 40-59 index, 60-79 search.
struct Method {
  uint8_t id;
  Priority priority;
};

inline constexpr size_t kMaxMessageBytes = size_t{256} * 1024;

struct Reply {
  Incarnation from;
  std::string body;
};

struct Request {
  Contact from;
  std::string body;
  // May be kept and called later, at most once, while the Rpc lives. Without a call the caller times out.
  std::function<void(std::string body)> reply;
};

struct CallOptions {
  Duration timeout = 1s;
  // Whether to send again what seems lost. Callers that hedge through other peers turn it off.
  bool resend = true;
};

class Rpc {
 public:
  // Dropping it abandons the call: its callback will not run.
  class [[nodiscard]] Call;
  using ReplyHandler = std::function<void(std::optional<Reply>)>;

  // `self` is the address that others know this peer by. Calls to it skip the network and the cipher.
  Rpc(Runtime& runtime, const NetworkSecret& secret, Address self);
  ~Rpc();

  Contact self() const;

  // A request may reach its handler more than once if its reply is lost, so handlers must be idempotent.
  void serve(Method method, std::function<void(Request)> handler);

  // `on_reply` runs once, never inside this call, with nothing if the timeout passed.
  Call start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply);
  Task<std::optional<Reply>> call(Contact to, Method method, std::string body, CallOptions options);

  // `call` and `serve` for protobuf messages. One that does not parse counts as lost.
  template <typename Answer, typename Question>
  Task<std::optional<Answer>> ask(Contact to, Method method, const Question& question, Duration timeout) {
    return parsed<Answer>(call(to, method, question.SerializeAsString(), {.timeout = timeout}));
  }

  // `handler` takes (Contact, Question) and returns a Task of the answer.
  template <typename Question, typename Handler>
  void answer(Method method, TaskScope& scope, Handler handler) {
    serve(method, [&scope, handler](Request request) {
      if (Question question; question.ParseFromString(request.body)) {
        scope.spawn(send_answer(handler(request.from, std::move(question)), std::move(request.reply)));
      }
    });
  }

 private:
  template <typename Answer>
  static Task<std::optional<Answer>> parsed(Task<std::optional<Reply>> calling) {
    const std::optional<Reply> reply = co_await calling;
    if (Answer answer; reply && answer.ParseFromString(reply->body)) {
      co_return answer;
    }
    co_return std::nullopt;
  }

  template <typename Answer>
  static Task<> send_answer(Task<Answer> answering, std::function<void(std::string)> reply) {
    reply((co_await answering).SerializeAsString());
  }
};

}  // namespace mosaic::transport
