#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/dht.h"
#include "index/mending.h"
#include "index/postings/filing.h"
#include "index/reports.h"
#include "index/vocabulary/vocabulary.h"
#include "storage/disk_store.h"

namespace mosaic::index {

// Both sides of an audit, which counts the copies of an image's postings by asking every holder.
class Auditor {
 public:
  Auditor(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const Vocabulary& vocabulary);

  // Yields to searches as a publish does. Nothing under overload, if silent or filling holders leave a count too low,
  // or if the deadline comes while a holder may yet answer.
  Task<std::optional<Audit>> audit(dht::Key image, std::vector<vision::Code> codes, Filing filing, Time deadline);
  // Asks one holder of each word, until all have answered or a write with these options would be given up. For a
  // word that is frozen or retired, its successors count.
  Task<std::optional<std::vector<WantedPosting>>> find_lacking(std::vector<WantedPosting> wanted,
                                                               dht::WriteOptions options);

 private:
  // Adds to `lacking`, and returns the postings about which it must ask again.
  Task<std::vector<WantedPosting>> ask_once(std::vector<WantedPosting> wanted, std::vector<WantedPosting>* lacking,
                                            Time deadline);
  void answer(Word word, std::string_view question, std::string& out);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  const Vocabulary& vocabulary_;
};

}  // namespace mosaic::index
