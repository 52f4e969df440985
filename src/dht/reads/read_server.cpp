#include "dht/reads/read_server.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"
#include "dht/routing_methods.h"
#include "runtime/check.h"

namespace mosaic::dht {
namespace {

// An item's header is its size, shifted past its verdict.
constexpr int kVerdictBits = 8;
constexpr uint8_t kHedgeBit = 0x80;
constexpr uint8_t kLeaseBit = 0x40;
constexpr size_t kUsualAnswerBytes = 256;
// Leaves room for the header that says `deferred`.
constexpr size_t kMaxReplyBytes = transport::kMaxMessageBytes - sizeof(uint32_t) - LeaseNote::kBytes;

bool parse_request(std::string_view request, std::vector<ServiceQuestion>& questions) {
  questions.clear();
  ByteReader reader(request);
  while (!reader.done()) {
    const auto service = reader.read<uint8_t>();
    questions.push_back({static_cast<ServiceId>(service & ~(kHedgeBit | kLeaseBit)),
                         {reader.read<Key>(), reader.take(reader.read<uint16_t>())},
                         (service & kHedgeBit) != 0,
                         (service & kLeaseBit) != 0});
  }
  return reader.ok();
}

// The questions at the front that are for one service.
void list_first_run(std::span<const ServiceQuestion> questions, std::vector<Question>& run) {
  run.clear();
  for (size_t index = 0; index < questions.size() && questions[index].service == questions.front().service; ++index) {
    run.push_back(questions[index].question);
  }
}

}  // namespace

void pack_question(std::string& request, const ServiceQuestion& asked) {
  append(request, static_cast<uint8_t>(static_cast<uint8_t>(asked.service) | (asked.is_hedge ? kHedgeBit : 0) |
                                       (asked.may_rest_on_lease ? kLeaseBit : 0)));
  append(request, asked.question.key);
  append(request, static_cast<uint16_t>(asked.question.bytes.size()));
  request += asked.question.bytes;
}

LeaseNote take_lease_note(std::string_view& reply) {
  if (reply.size() < LeaseNote::kBytes) {
    reply = {};
    return {};
  }
  ByteReader reader(reply.substr(reply.size() - LeaseNote::kBytes));
  reply.remove_suffix(LeaseNote::kBytes);
  return {Duration(reader.read<int64_t>()), reader.read<uint32_t>()};
}

ReplyReader::Item ReplyReader::next() {
  ByteReader ahead = reader_;
  const auto header = ahead.read<uint32_t>();
  const Item item{static_cast<Verdict>(static_cast<uint8_t>(header)), ahead.take(header >> kVerdictBits)};
  if (!ahead.ok() || item.verdict > Verdict::deferred) {
    return {Verdict::not_mine, {}};
  }
  // One `deferred` stands for all the questions that are left.
  if (item.verdict != Verdict::deferred) {
    reader_ = ahead;
  }
  return item;
}

ReadServer::ReadServer(SpareCores& spare_cores, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas,
                       ReadCounters& counters)
    : spare_cores_(spare_cores), directory_(directory), replicas_(replicas), counters_(counters) {
  rpc.serve(kRecheckMethod, [this](transport::Request request) { waiting_.spawn(recheck(std::move(request))); });
  rpc.serve(kReadMethod, [this](transport::Request request) { on_request(std::move(request)); });
}

void ReadServer::withhold(ServiceId id, std::function<bool(Key)> is_withheld) {
  withheld_.at(static_cast<size_t>(id)) = std::move(is_withheld);
}

void ReadServer::serve(ServiceId id, ReadService service) {
  check(static_cast<size_t>(id) < kServiceCount && find(id) == nullptr, "a read service has an id of its own");
  services_[static_cast<size_t>(id)] = std::move(service);
}

const ReadService* ReadServer::find(ServiceId id) const {
  const auto index = static_cast<size_t>(id);
  return index < kServiceCount && services_[index].answer ? &services_[index] : nullptr;
}

void ReadServer::on_request(transport::Request request) {
  if (!parse_request(request.body, parsed_)) {
    return;
  }
  if (std::optional<std::string> reply = answer_now(parsed_)) {
    request.reply(std::move(*reply));
  } else {
    answer_later(std::move(request.body), std::move(request.reply));
  }
}

Task<> ReadServer::recheck(transport::Request request) {
  ByteReader reader(request.body);
  const auto admissions = reader.read<uint32_t>();
  std::vector<Key> keys;
  while (!reader.done()) {
    keys.push_back(reader.read<Key>());
  }
  const std::vector<Key> confirmed = co_await replicas_.confirm(keys);
  const bool passes = reader.ok() && confirmed.size() == keys.size() && replicas_.admissions() == admissions;
  request.reply(std::string(passes ? kRecheckPassed : ""));
}

std::optional<std::string> ReadServer::answer_now(std::span<const ServiceQuestion> questions) {
  if (should_answer_aside(questions)) {
    return std::nullopt;
  }
  const Footing footing = footing_for(questions);
  return footing.confirmed.empty() ? std::optional(answer(questions, false, footing)) : std::nullopt;
}

ReadServer::Footing ReadServer::footing_for(std::span<const ServiceQuestion> questions) const {
  Footing footing;
  if (!questions.empty() && questions.front().may_rest_on_lease) {
    footing.note = {Duration::max(), replicas_.admissions()};
  }
  for (const ServiceQuestion& asked : questions) {
    const ReadService* service = find(asked.service);
    const std::optional<Duration> end = service != nullptr && needs_footing(*service, asked.question.key)
                                            ? replicas_.lease_end(asked.question.key)
                                            : std::nullopt;
    if (end && footing.note) {
      footing.note->end = std::min(footing.note->end, *end);
    } else if (end) {
      footing.confirmed.push_back(asked.question.key);
    }
  }
  return footing;
}

bool ReadServer::needs_footing(const ReadService& service, Key key) const {
  return service.must_be_confirmed || replicas_.is_past_its_end(key);
}

bool ReadServer::supports(const Footing& footing, Key key) const {
  return footing.note
             ? footing.note->admissions == replicas_.admissions() && replicas_.lease_end(key) >= footing.note->end
             : std::ranges::binary_search(footing.confirmed, key);
}

bool ReadServer::should_answer_aside(std::span<const ServiceQuestion> questions) {
  const ReadService* service = questions.empty() ? nullptr : find(questions.front().service);
  if (service == nullptr || !service->prepare_aside ||
      !((service->would_wait_for_disk && service->would_wait_for_disk()) ||
        spare_cores_.would_help(service->time_for_each * std::ssize(questions)))) {
    return false;
  }
  // The check after the read is not enough here: a range that is still filling may be whole by then.
  return std::ranges::all_of(questions,
                             [this](const ServiceQuestion& asked) { return replicas_.can_answer(asked.question.key); });
}

void ReadServer::answer_later(std::string request, std::function<void(std::string)> reply) {
  waiting_.spawn(wait_and_answer(std::move(request), std::move(reply)));
}

Task<> ReadServer::wait_and_answer(std::string request, std::function<void(std::string)> reply) {
  std::vector<ServiceQuestion> questions;
  questions.reserve(request.size() / kUsualQuestionBytes);
  parse_request(request, questions);
  Footing footing = footing_for(questions);
  if (!footing.confirmed.empty()) {
    footing.confirmed = co_await replicas_.confirm(std::move(footing.confirmed));
  }
  const bool is_prepared_aside = should_answer_aside(questions);
  if (is_prepared_aside) {
    ++counters_.messages_answered_aside;
    std::vector<Question> run;
    run.reserve(questions.size());
    list_first_run(questions, run);
    co_await find(questions.front().service)->prepare_aside(run);
  }
  reply(answer(questions, is_prepared_aside, footing));
}

std::string ReadServer::answer(std::span<const ServiceQuestion> questions, bool first_run_is_prepared,
                               const Footing& footing) {
  std::string out;
  out.reserve(questions.size() * kUsualAnswerBytes);
  described_.clear();
  for (size_t index = 0; index < questions.size(); ++index) {
    if (index == 0 ? !first_run_is_prepared : questions[index].service != questions[index - 1].service) {
      prepare(questions.subspan(index));
    }
    const size_t start = out.size();
    append(out, uint32_t{0});
    const Verdict verdict = append_answer(questions[index], footing, out);
    if (out.size() > kMaxReplyBytes) {
      out.resize(start);
      append(out, static_cast<uint32_t>(Verdict::deferred));
      break;
    }
    const size_t size = out.size() - start - sizeof(uint32_t);
    const auto header = static_cast<uint32_t>((size << kVerdictBits) | static_cast<uint8_t>(verdict));
    std::memcpy(&out[start], &header, sizeof header);
  }
  if (footing.note) {
    append(out, int64_t{footing.note->end.count()});
    append(out, footing.note->admissions);
  }
  return out;
}

// Shows a service the run of its questions at the front.
void ReadServer::prepare(std::span<const ServiceQuestion> questions) {
  const ReadService* service = find(questions.front().service);
  if (service == nullptr || !service->prepare) {
    return;
  }
  list_first_run(questions, batch_);
  service->prepare(batch_);
}

Verdict ReadServer::append_answer(const ServiceQuestion& asked, const Footing& footing, std::string& out) {
  const Key key = asked.question.key;
  const ReadService* service = find(asked.service);
  const auto& withholds = withheld_[static_cast<size_t>(asked.service) % kServiceCount];
  if (service != nullptr && !(withholds && withholds(key)) &&
      (!needs_footing(*service, key) || supports(footing, key))) {
    const size_t start = out.size();
    service->answer(key, asked.question.bytes, out);
    // Only now: a pause during the read could have outlasted the lease.
    if (out.size() - start <= kMaxAnswerBytes && (footing.note ? supports(footing, key) : replicas_.can_answer(key))) {
      if (!asked.is_hedge && (!service->count || service->count(asked.question))) {
        replicas_.count_read(key);
      }
      ++counters_.reads_served;
      return Verdict::answered;
    }
    out.resize(start);
  }
  append_route(key, out);
  return replicas_.is_long_unable(key) ? Verdict::long_unable : Verdict::not_mine;
}

void ReadServer::append_route(Key key, std::string& out) {
  const RouteRow* row = directory_.routes().find(key);
  if (row != nullptr && std::ranges::find(described_, row->range()) == described_.end()) {
    described_.push_back(row->range());
    out += directory_.describe_route(key);
  }
}

}  // namespace mosaic::dht
