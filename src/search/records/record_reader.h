#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "dht/dht.h"
#include "search/records/record.h"

namespace mosaic::search {

struct RecordQuery {
  // What to send besides the listings and the size: a body is about 21 KB, and a thumbnail up to 16 KB.
  enum class Extra : uint8_t { none, body, thumbnail };

  dht::Key key{};
  // The rest of the id. A posting does not know it, and then the live record under the key answers.
  std::optional<uint64_t> tail;
  Extra extra = Extra::none;

  static RecordQuery of(ImageId id, Extra extra = Extra::none) { return {id.key, id.tail, extra}; }
};

// Reads records from any holder with a lease, and answers such reads from this peer's store.
class RecordReader {
 public:
  RecordReader(dht::Dht& dht, dht::Store& store);

  // One answer for each query, which reflects every publish and removal acknowledged before the call. An image that
  // is unknown or removed gives a record that is not live. Nothing means that no holder answered in time.
  Task<std::vector<std::optional<Record>>> read(std::vector<RecordQuery> queries, Time deadline);
  Task<std::optional<Record>> read_one(RecordQuery query, Time deadline);

 private:
  dht::Dht& dht_;
};

}  // namespace mosaic::search
