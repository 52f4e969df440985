#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/dht.h"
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

 private:
  void answer(Word word, std::string_view question, std::string& out);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  const Vocabulary& vocabulary_;
};

}  // namespace mosaic::index
