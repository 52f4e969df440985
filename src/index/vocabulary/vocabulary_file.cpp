#include "index/vocabulary/vocabulary_file.h"

#include "runtime/hash.h"

namespace mosaic::index {

std::string vocabulary_record(const Plan& retirement) {
  std::string record = retirement.bytes();
  append(record, hash64(record));
  return record;
}

std::string export_vocabulary(const Vocabulary& vocabulary) {
  std::string file(kVocabularyFileHeader);
  for (const Plan& retirement : vocabulary.retirements()) {
    if (vocabulary.retirement_of(retirement.word()) == &retirement) {
      file += vocabulary_record(retirement.as_imported());
    }
  }
  return file;
}

bool read_vocabulary_file(std::string_view file, const std::function<void(Plan)>& visit) {
  ByteReader reader(file);
  if (reader.take(kVocabularyFileHeader.size()) != kVocabularyFileHeader) {
    return false;
  }
  while (!reader.done()) {
    const std::string_view start = reader.rest();
    std::optional<Plan> plan = Plan::read(reader);
    const uint64_t checksum = hash64(start.substr(0, start.size() - reader.rest().size()));
    if (!plan || reader.read<uint64_t>() != checksum) {
      return false;
    }
    visit(std::move(*plan));
  }
  return true;
}

}  // namespace mosaic::index
