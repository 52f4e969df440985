#include "search/guests/deputy.h"

#include "dht/directory/directory.h"
#include "dht/wire_time.h"
#include "search/records/new_record.h"
#include "search/records/stored_record.h"

namespace mosaic::search {
namespace {

// Each holds an image's postings, about 100 KB.
constexpr size_t kMaxServed = 256;
constexpr Duration kLongestErrand = 1min;
constexpr Duration kUsualErrand = 200ms;
constexpr Duration kPoll = 100ms;
// Under a lower limit, a guest's postings would hold up this peer's acknowledgements, and so everybody's writes.
constexpr uint64_t kLeastUploadToVolunteer = uint64_t{1} << 20;

}  // namespace

Deputy::Deputy(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
               bool is_guest)
    : runtime_(runtime), rpc_(rpc), dht_(dht), store_(store), index_(index) {
  if (!is_guest) {
    rpc.serve(kSavePostings, [this](transport::Request request) { serving_.spawn(serve(std::move(request))); });
    return;
  }
  index.save_through(
      [this](dht::Key image, dht::Version version, Time deadline) { return have_saved({image, version}, deadline); });
}

Task<bool> Deputy::have_saved(Errand errand, Time deadline) {
  const Promise<bool> is_saved(runtime_.clock);
  TaskScope asking;
  asking.spawn(ask_in_turn(errand, deadline, is_saved));
  co_return co_await is_saved.future();
}

// A slow holder is awaited, since the next would wait for the same words.
Task<> Deputy::ask_in_turn(Errand errand, Time deadline, Promise<bool> is_saved) {
  std::vector<transport::Rpc::Call> calls;
  std::set<Address> awaited;
  std::set<Address> asked;
  const auto is_silent = std::bind_front(&transport::Rpc::is_silent, &rpc_);
  for (size_t turn = runtime_.random(); runtime_.clock.now() < deadline; ++turn) {
    std::vector<dht::PeerInfo> holders = dht_.directory().route(errand.image).value_or(dht::Route{}).holders;
    std::erase_if(holders, [&](const dht::PeerInfo& holder) { return awaited.contains(holder.address); });
    if (!holders.empty() && std::ranges::all_of(awaited, is_silent)) {
      const auto was_asked = [&](const dht::PeerInfo& holder) { return asked.contains(holder.address); };
      errand.is_last_resort = std::ranges::all_of(holders, was_asked) ? 1 : 0;
      if (errand.is_last_resort == 0) {
        std::erase_if(holders, was_asked);
      }
      const dht::PeerInfo& holder = holders[turn % holders.size()];
      const auto take = [this, &awaited, is_saved, errand, from = holder.address](const auto& reply) {
        awaited.erase(from);
        const Answer answer = reply ? ByteReader(reply->body).template read<Answer>() : Answer::ask_another;
        if (answer == Answer::ask_another) {
          dht_.directory().refresh_in_background(errand.image);
        } else {
          is_saved.set(answer == Answer::saved);
        }
      };
      const Duration left = std::max(deadline - runtime_.clock.now(), 0us);
      errand.time_limit_ms = dht::to_wire_ms(left);
      awaited.insert(holder.address);
      asked.insert(holder.address);
      calls.push_back(rpc_.start(holder.contact(), kSavePostings, std::string(bytes_of(errand)),
                                 {.timeout = left, .expected_hold = kUsualErrand}, take));
    }
    co_await Sleep(runtime_.clock, std::clamp(deadline - runtime_.clock.now(), 0us, kPoll));
  }
  is_saved.set(false);
}

Task<> Deputy::serve(transport::Request request) {
  Answer answer = Answer::ask_another;
  if (request.body.size() >= sizeof(Errand) && serving_.size() <= kMaxServed) {
    answer = co_await save(ByteReader(request.body).read<Errand>());
  }
  request.reply(std::string(bytes_of(answer)));
}

// No version above the body's is taken, so the next clean-up outranks these postings.
Task<Deputy::Answer> Deputy::save(Errand errand) {
  if (errand.is_last_resort == 0 && rpc_.upload_limit() != 0 && rpc_.upload_limit() < kLeastUploadToVolunteer) {
    co_return Answer::ask_another;
  }
  std::optional<StoredBody> body;
  std::optional<index::Filing> filing;
  bool was_cleaned_up = false;
  for (const ImageId id : images_under(store_, errand.image)) {
    const StoredRecord record = StoredRecord::read_for(store_, id, {});
    std::optional<StoredBody> stored = record.read_body(store_);
    if (record.fence > errand.version) {
      was_cleaned_up = true;
    } else if (stored && stored->version >= errand.version && (!body || stored->version < body->version)) {
      body = std::move(stored);
      filing = read_filing(store_, id);
    }
  }
  if (!body) {
    co_return was_cleaned_up ? Answer::saved : Answer::ask_another;
  }
  // Damage would have hidden the filing.
  if (!filing || !dht_.is_current(errand.image)) {
    co_return Answer::ask_another;
  }
  const Duration limit = std::min<uint64_t>(errand.time_limit_ms, kLongestErrand / 1ms) * 1ms;
  const bool is_saved = co_await index_.save(errand.image, errand.version, postings_of(body->body), *filing,
                                             {.deadline = runtime_.clock.now() + limit, .through_hubs = true});
  co_return is_saved ? Answer::saved : Answer::not_saved;
}

}  // namespace mosaic::search
