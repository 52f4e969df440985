// Read from any one holder: both the asking and the answering side.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/peer_info.h"
#include "dht/replica_view.h"
#include "runtime/runtime.h"
#include "runtime/stopwatch.h"
#include "transport/rpc.h"

namespace mosaic::dht {

class Directory;
class Hearings;
class ReadProof;
class ReadRun;
struct ReadContext;

// Ids: 0-15 index, 16-31 search.
enum class ServiceId : uint8_t {};
inline constexpr size_t kServiceCount = 32;
inline constexpr size_t kMaxQuestionBytes = size_t{32} * 1024;
inline constexpr size_t kMaxAnswerBytes = size_t{192} * 1024;

struct Question {
  Key key{};
  std::string_view bytes;
};

struct ReadService {
  // Appends the answer to `out`, and leaves what is already there alone. An answer that is over kMaxAnswerBytes, or
  // whose key this peer turns out not to serve, is discarded. Questions come from other peers, so check them.
  std::function<void(Key key, std::string_view question, std::string& out)> answer;
  // Optional. Sees a message's questions before `answer` is called for them in the same order, so it can prefetch.
  std::function<void(std::span<const Question>)> prepare;
  // Optional. Stands in for `prepare` when a spare core would help. `answer` follows as soon as it ends, and its
  // answers must cover all that was stored when it began. Other messages are answered meanwhile.
  std::function<Task<>(std::span<const Question>)> prepare_aside{};
  // Roughly, of the work that `prepare_aside` hands over.
  Duration time_for_each{};
  // Optional. Whether `prepare_aside` pays at any load, since `prepare` would wait for the disk.
  std::function<bool()> would_wait_for_disk{};
  // Optional. Counts an answered question as demand, and says whether it is a reason to move the range. A hedge repeats
  // a question that was counted elsewhere, and never comes here.
  std::function<bool(const Question&)> count{};
  // Its answers must not rest on the holder's clock. Unless the asker has a ReadProof, the holder first asks the
  // voters, which takes one more round trip.
  bool must_be_confirmed = false;
};

struct HolderAnswer {
  PeerInfo holder;
  // Nothing if the holder was silent or does not serve the key.
  std::optional<std::string> answer;
};

struct ReadCounters {
  // As the asker.
  uint64_t reads = 0;
  uint64_t local_reads = 0;
  uint64_t failed_reads = 0;
  uint64_t messages = 0;
  uint64_t hedge_messages = 0;
  uint64_t redirects = 0;
  uint64_t proofs = 0;
  // Those in which any answer waited for voters.
  uint64_t proofs_with_confirmations = 0;
  // Those that left an answer in doubt.
  uint64_t failed_proofs = 0;
  // Timed requests, by the machine that their last read had first gone to. Only the first few hundred machines.
  std::map<uint32_t, uint64_t> last_reads_by_machine;
  // As a holder.
  uint64_t reads_served = 0;
  uint64_t messages_answered_aside = 0;
};

class Reads {
 public:
  Reads(Runtime& runtime, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas);
  ~Reads();

  void serve(ServiceId id, ReadService service);
  // This peer declines the service's questions about such keys, and their askers go on trying until the deadline.
  void withhold(ServiceId id, std::function<bool(Key)> is_withheld);

  // Nothing if no holder answered by the deadline.
  Task<std::optional<std::string>> read(ServiceId service, Key key, std::string question, Time deadline,
                                        ReadProof* proof = nullptr);
  // One result for each holder of the key's newest route, or none if no route was found. A silent holder is given up
  // after a second or so.
  Task<std::vector<HolderAnswer>> read_all(ServiceId service, Key key, std::string question, Time deadline);

  // Call it on learning that the key has taken over data from another. That may have happened since a ReadProof began.
  void note_handover(Key key);

  Hearings& hearings();
  const ReadCounters& counters() const;

 private:
  friend class ReadProof;
  friend class ReadSession;
  std::unique_ptr<ReadContext> context_;
};

// Reads that share a deadline. Those added in one turn of the event loop travel together, one message to each peer
// whatever their services. Destroying the session abandons them. It must not outlive the Reads.
class ReadSession {
 public:
  // Runs exactly once for each read, never inside `add`, with nothing if no holder answered by the deadline. The
  // answer is valid during the call only. It may add reads, but must not destroy the session.
  using AnswerHandler = std::function<void(uint64_t tag, std::optional<std::string_view> answer)>;

  // With a `proof`, the answers may be old unless that ends without doubts.
  ReadSession(Reads& reads, Time deadline, AnswerHandler on_answer, ReadProof* proof = nullptr);
  ~ReadSession();

  // Copies the question. REQUIRES: it is within kMaxQuestionBytes.
  void add(ServiceId service, Key key, std::string_view question, uint64_t tag);
  // Call it before adding a read that must see what has happened since the proof began.
  void renew_proof();
  // Runs `callback` when reads that went to many peers await only their slowest few, unless load is high. Reads that
  // it adds then overlap with that wait. It runs at most once, and must not destroy the session.
  void when_nearly_done(std::function<void()> callback);
  // Likewise, but when the first of those reads are sent to other holders.
  void when_late(std::function<void()> callback);
  // Notes when the reads that travel first have been "sent", and as they end.
  void time_with(Stopwatch stopwatch);
  // Ready once every read added so far, or meanwhile, has ended. The session can then be used again.
  Future<> finish();

 private:
  std::shared_ptr<ReadRun> run_;
};

}  // namespace mosaic::dht
