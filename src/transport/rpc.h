// Encrypted, authenticated requests and replies between peers, over datagrams.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/runtime.h"
#include "transport/level_check.h"
#include "transport/lineage_check.h"
#include "transport/messages.h"
#include "transport/pressure.h"
#include "transport/retry_account.h"
#include "transport/shared_clock.h"

namespace mosaic::transport {

class Caller;
class Keyring;
class Rider;
class Versions;

class Rpc {
 public:
  // Dropping it abandons the call: its callback will not run. It must not outlive the Rpc.
  class [[nodiscard]] Call {
   public:
    Call() = default;
    Call(Call&& other) noexcept : caller_(std::exchange(other.caller_, nullptr)), id_(other.id_) {}
    Call& operator=(Call&& other) noexcept;
    ~Call();

    // Its reply is no longer worth a datagram, so nothing that is lost is asked for. One that comes whole is still
    // taken.
    void let_go() const;
    // The other peer has sent something for it, or it has ended.
    bool was_heard() const;
    // The body that it was started with. Nothing once it has ended, or if it never left this peer.
    std::optional<std::string_view> request() const;

   private:
    friend class Rpc;
    Call(Caller& caller, uint32_t id) : caller_(&caller), id_(id) {}

    Caller* caller_ = nullptr;
    uint32_t id_ = 0;
  };
  using ReplyHandler = transport::ReplyHandler;

  // `self` is the address that others know this peer by. Calls to it skip the network and the cipher.
  // With host 0, the peer can call from behind a router, and is answered wherever its packets come from.
  // A keyring takes the secret's place, and must outlive this.
  Rpc(Runtime& runtime, const NetworkSecret& secret, Address self, Keyring* keyring = nullptr);
  ~Rpc();

  Contact self() const;
  // Without a check, the digest is zero. It must live until it is replaced, or until this is destroyed.
  void check_lineage(LineageCheck* check);
  // Without a check, all levels pass. It must live as long as a lineage's.
  void check_levels(LevelCheck* check);
  // From then on, peers that leave control calls unanswered are asked for their version. It must outlive this.
  void check_versions(Versions* versions);
  // Null for none. It must live until it is replaced, or until this is destroyed.
  void set_rider(Rider* rider);
  // See Versions::mismatch and LevelCheck::mismatch.
  std::optional<std::string> version_mismatch() const;

  // A request may reach its handler more than once if its reply is lost, so handlers must be idempotent.
  void serve(Method method, std::function<void(Request)> handler);

  // `on_reply` runs once, never inside this call, with nothing if the timeout passed.
  // A body over kMaxMessageBytes fails the call at once, and such a reply counts as lost. Both are logged.
  Call start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply);
  Task<std::optional<Reply>> call(Contact to, Method method, std::string body, CallOptions options);

  // Smoothed, and without the time that requests spent in the other peer's queue and handlers. Nothing before a reply.
  std::optional<Duration> round_trip(Address to) const;
  // Whether the peer has sent nothing at all through several resends.
  bool is_silent(Address peer) const;
  // How often datagrams were lost among its last 32 to this peer. Zero while those of others are being lost too.
  int recent_losses_from(Incarnation peer) const;
  // How long a search waits at this peer just now, in its socket and its queues. It falls to zero when idle.
  Duration queue_delay() const;
  // The queue that has stood for a while here and on this peer's line, or at many other peers. Near zero in a healthy
  // network of any size, even if a few of its peers are slow.
  Duration congestion() const;
  // Whether work that can wait should.
  bool is_congested() const;
  // Whether two other machines have had queues of 100 ms in the last seconds. Their datagrams show that at once.
  bool do_several_machines_queue() const;
  // Likewise three, of 400 ms. Searches get round those, but writes do not, and suspensions would spread.
  bool are_several_machines_swamped() const;
  // The queue on this peer's line, if requests have suddenly come much faster than usual. Otherwise zero.
  Duration queue_of_a_surge() const;
  const Pressure& pressure() const;
  // Tells how long something other than a datagram, such as a client's request, waited for this peer's thread.
  void note_wait(Duration waited);
  // Tells how long a search has taken.
  void note_search(Duration took);
  // Tells what another peer has measured by calling this one, which then need not call it to know the congestion.
  void note_call_from(Address caller, Duration round_trip);
  // Tells where peers are, so that the queues of one large machine do not pass for congestion.
  void set_machines(Machines machines);
  // Tells how large the network is, which decides what queues it bears.
  void set_peer_count(size_t peers);
  // Whoever sends a message again, to the same peer or another, pays from this first.
  RetryAccount& retries();
  SharedClock& shared_clock();
  const Counters& counters() const;
  // Bytes a second, or 0 for no limit. Classes take their turn by priority, and control is exempt.
  void limit_upload(uint64_t bytes_per_second);
  // From then on the limit also falls to what the line carries. See UploadGauge. At most once.
  void gauge_upload(std::function<void()> on_change);
  uint64_t upload_limit() const;
  // When that limit last kept a search or a write waiting for long.
  Time last_held_back() const;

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

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::transport
