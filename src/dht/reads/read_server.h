// The holder's side of a read, and the messages that both sides share. See docs/formats/routing.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/reads/reads.h"
#include "runtime/bytes.h"

namespace mosaic::dht {

struct ServiceQuestion {
  ServiceId service{};
  Question question;
  // Another holder was asked first, and has not answered.
  bool is_hedge = false;
  // The asker will judge the lease, so the reply ends with a LeaseNote. It is the same for a whole message.
  bool may_rest_on_lease = false;
};

inline constexpr size_t kUsualQuestionBytes = 72;

void pack_question(std::string& request, const ServiceQuestion& asked);

struct LeaseNote {
  static constexpr size_t kBytes = sizeof(int64_t) + sizeof(uint32_t);

  // The first end of the leases on which the reply's answers rest, by the SharedClock.
  Duration end{};
  // The holder's ReplicaView::admissions.
  uint32_t admissions = 0;
};

// Takes it off the reply's end. A reply that is too short for one becomes empty.
LeaseNote take_lease_note(std::string_view& reply);
inline constexpr std::string_view kRecheckPassed = "\1";

enum class Verdict : uint8_t {
  answered,
  // With a description of the holder's route for the key, unless the reply has that already.
  not_mine,
  // The same, from a peer for which that is unlikely to change soon. See ReplicaView::is_long_unable.
  long_unable,
  // The reply is full. Ask again.
  deferred,
};

// Takes a reply apart. A malformed one reads as a series of `not_mine`.
class ReplyReader {
 public:
  struct Item {
    Verdict verdict;
    std::string_view bytes;

    bool declines() const { return verdict == Verdict::not_mine || verdict == Verdict::long_unable; }
  };

  explicit ReplyReader(std::string_view reply) : reader_(reply) {}

  Item next();

 private:
  ByteReader reader_;
};

class ReadServer {
 public:
  ReadServer(SpareCores& spare_cores, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas,
             ReadCounters& counters);

  void serve(ServiceId id, ReadService service);
  void withhold(ServiceId id, std::function<bool(Key)> is_withheld);
  // Nothing if the questions need `answer_later`, for the voters' word or for a spare core.
  std::optional<std::string> answer_now(std::span<const ServiceQuestion> questions);
  // Takes the packed questions.
  void answer_later(std::string request, std::function<void(std::string)> reply);

 private:
  // What shows that a message's answers are current, as it was when the message came.
  struct Footing {
    // The keys that need the voters' word, and then those that have it, in order.
    std::vector<Key> confirmed;
    // If the asker is left to judge the leases.
    std::optional<LeaseNote> note;
  };

  void on_request(transport::Request request);
  Task<> recheck(transport::Request request);
  Footing footing_for(std::span<const ServiceQuestion> questions) const;
  bool needs_footing(const ReadService& service, Key key) const;
  bool supports(const Footing& footing, Key key) const;
  bool should_answer_aside(std::span<const ServiceQuestion> questions);
  std::string answer(std::span<const ServiceQuestion> questions, bool first_run_is_prepared, const Footing& footing);
  Task<> wait_and_answer(std::string request, std::function<void(std::string)> reply);
  const ReadService* find(ServiceId id) const;
  void prepare(std::span<const ServiceQuestion> questions);
  Verdict append_answer(const ServiceQuestion& asked, const Footing& footing, std::string& out);
  void append_route(Key key, std::string& out);

  SpareCores& spare_cores_;
  Directory& directory_;
  ReplicaView& replicas_;
  ReadCounters& counters_;
  std::array<ReadService, kServiceCount> services_;
  std::array<std::function<bool(Key)>, kServiceCount> withheld_;
  // Kept between messages for their capacity.
  std::vector<ServiceQuestion> parsed_;
  std::vector<Question> batch_;
  std::vector<Range> described_;
  TaskScope waiting_;
};

}  // namespace mosaic::dht
