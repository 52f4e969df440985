#include "dht/routing/read_server.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "dht/routing/directory.h"
#include "dht/routing/methods.h"
#include "dht/routing/route_table.h"
#include "runtime/check.h"

namespace mosaic::dht {
namespace {

// An item's header is its size, shifted past its verdict.
constexpr int kVerdictBits = 8;
constexpr size_t kUsualAnswerBytes = 256;
// Leaves room for the header that says `deferred`.
constexpr size_t kMaxReplyBytes = transport::kMaxMessageBytes - sizeof(uint32_t);

}  // namespace

void pack_question(std::string& request, const ServiceQuestion& asked) {
  append(request, asked.service);
  append(request, asked.question.key);
  append(request, static_cast<uint16_t>(asked.question.bytes.size()));
  request += asked.question.bytes;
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

ReadServer::ReadServer(transport::Rpc& rpc, Directory& directory, ReplicaView& replicas, Admission& admission,
                       ReadCounters& counters)
    : directory_(directory), replicas_(replicas), counters_(counters) {
  rpc.serve(kReadMethod, [this, &admission](const transport::Request& request) {
    admission.observe(request.waited);
    on_request(request);
  });
}

void ReadServer::serve(ServiceId id, ReadService service) {
  check(static_cast<size_t>(id) < kServiceCount && find(id) == nullptr, "a read service has an id of its own");
  services_[static_cast<size_t>(id)] = std::move(service);
}

const ReadService* ReadServer::find(ServiceId id) const {
  const auto index = static_cast<size_t>(id);
  return index < kServiceCount && services_[index].answer ? &services_[index] : nullptr;
}

void ReadServer::on_request(const transport::Request& request) {
  parsed_.clear();
  ByteReader reader(request.body);
  while (!reader.done()) {
    parsed_.push_back({reader.read<ServiceId>(), {reader.read<Key>(), reader.take(reader.read<uint16_t>())}});
  }
  if (reader.ok()) {
    request.reply(answer(parsed_));
  }
}

std::string ReadServer::answer(std::span<const ServiceQuestion> questions) {
  std::string out;
  out.reserve(questions.size() * kUsualAnswerBytes);
  described_.clear();
  for (size_t index = 0; index < questions.size(); ++index) {
    if (index == 0 || questions[index].service != questions[index - 1].service) {
      prepare(questions.subspan(index));
    }
    const size_t start = out.size();
    append(out, uint32_t{0});
    const Verdict verdict = append_answer(questions[index], out);
    if (out.size() > kMaxReplyBytes) {
      out.resize(start);
      append(out, static_cast<uint32_t>(Verdict::deferred));
      break;
    }
    const size_t size = out.size() - start - sizeof(uint32_t);
    const auto header = static_cast<uint32_t>((size << kVerdictBits) | static_cast<uint8_t>(verdict));
    std::memcpy(&out[start], &header, sizeof header);
  }
  return out;
}

// Shows a service the run of its questions at the front.
void ReadServer::prepare(std::span<const ServiceQuestion> questions) {
  const ReadService* service = find(questions.front().service);
  if (service == nullptr || !service->prepare) {
    return;
  }
  batch_.clear();
  for (size_t index = 0; index < questions.size() && questions[index].service == questions.front().service; ++index) {
    batch_.push_back(questions[index].question);
  }
  service->prepare(batch_);
}

Verdict ReadServer::append_answer(const ServiceQuestion& asked, std::string& out) {
  const Key key = asked.question.key;
  if (const ReadService* service = find(asked.service)) {
    const size_t start = out.size();
    service->answer(key, asked.question.bytes, out);
    // Only now: a pause during the read could have outlasted the lease.
    if (out.size() - start <= kMaxAnswerBytes && replicas_.can_answer(key)) {
      replicas_.count_read(key);
      ++counters_.reads_served;
      return Verdict::answered;
    }
    out.resize(start);
  }
  append_route(key, out);
  return Verdict::not_mine;
}

void ReadServer::append_route(Key key, std::string& out) {
  const RouteRow* row = directory_.routes().find(key);
  if (row != nullptr && std::ranges::find(described_, row->range()) == described_.end()) {
    described_.push_back(row->range());
    out += directory_.describe_route(key);
  }
}

}  // namespace mosaic::dht
