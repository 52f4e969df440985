#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "dht/reads/reads.h"
#include "search/records/listing_filter.h"
#include "search/records/record.h"
#include "storage/disk_store.h"

namespace mosaic::search {

inline constexpr dht::ServiceId kRecordService{16};
inline constexpr Duration kHandInPoll = 200ms;

// Codes that a copy of some picture would have too, each with the squared distance below which it would.
struct CodeSample {
  std::vector<vision::Code> codes;
  std::vector<uint16_t> limits;
};

struct RecordQuery {
  // What to send besides the listings and the size: a body is about 21 KB, and a thumbnail up to 16 KB. A filed
  // body comes with the filing of its postings.
  enum class Extra : uint8_t { none, body, filed_body, thumbnail, own_state };

  dht::Key key{};
  // The rest of the id. A posting does not know it, and then the live record under the key answers.
  std::optional<uint64_t> tail;
  Extra extra = Extra::none;
  // The thumbnail is that of the oldest listing which has one, among those of this publisher and this name. The
  // own state is this publisher's, and its listings come first if the image is crowded.
  std::optional<PublisherId> publisher;
  std::optional<std::string> name;
  // With the own state: only the listings after its `next`.
  std::optional<std::string> own_after;
  // Asks for a page of all the listings: empty for the first, and then the `next` of the one before.
  std::optional<std::string> after;
  // The pages have only one listing of each publisher.
  bool one_of_each = false;
  // The body comes only if it has a quarter of these.
  CodeSample sample{};
  // Their thumbnails are not wanted.
  std::vector<PublisherId> passed_over{};
  // The holder leaves out what it can of the listings that fail it, and the asker drops the rest. It must outlive this.
  const ListingFilter* filter = nullptr;
  // The body comes only if a listing may pass the filter.
  bool sieves = false;

  static RecordQuery of(ImageId id, Extra extra = Extra::none) {
    return {.key = id.key, .tail = id.tail, .extra = extra};
  }
  static RecordQuery of_own(ImageId id, const PublisherId& publisher, std::optional<std::string> name) {
    return {.key = id.key, .tail = id.tail, .extra = Extra::own_state, .publisher = publisher, .name = std::move(name)};
  }
};

// Reads records from any holder with a lease, and answers such reads from this peer's store. An answer reflects every
// publish and removal acknowledged before it was asked for. An unknown or removed image gives a record that is not
// live.
class RecordReader {
 public:
  using Awaits = std::function<bool(dht::Key)>;

  RecordReader(Clock& clock, dht::Reads& reads, storage::DiskStore& store, Awaits awaits_hand_in, Awaits awaits_names);

  // As far as this peer has heard.
  bool awaits_hand_in(dht::Key key) const { return awaits_hand_in_(key); }

  // Nothing means that no holder answered in time, or that another copy of the record has yet to be handed in.
  // A publisher's own state also waits for the names that a recovery has lost, unless it shows a live listing.
  Task<std::optional<Record>> read(RecordQuery query, Time deadline, dht::ReadProof* proof = nullptr);

  // Adds a listing of each publisher that the record lacks, as far as the time and `pages_left` allow.
  Task<> add_missing_publishers(Record* record, size_t* pages_left, Time deadline);

  // A read in two steps, for reads that share datagrams with others. A read that failed parses to nothing.
  // They wait for no hand-in, since searches are partial meanwhile.
  static void add_to(dht::ReadSession& session, const RecordQuery& query, uint64_t tag);
  static std::optional<Record> parse(std::optional<std::string_view> answer);

 private:
  Clock& clock_;
  dht::Reads& reads_;
  Awaits awaits_hand_in_;
  Awaits awaits_names_;
};

}  // namespace mosaic::search
