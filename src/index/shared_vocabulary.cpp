#include "index/shared_vocabulary.h"

#include <utility>

#include "index/vocabulary_file.h"

namespace mosaic::index {
namespace {

constexpr auto kFileName = "vocabulary";

}  // namespace

SharedVocabulary::SharedVocabulary(Disk& disk, dht::Gossip& gossip) : gossip_(gossip) {
  gossip_.add_topic(dht::TopicId::vocabulary, *this);
  if (const std::shared_ptr<const MappedFile> saved = disk.map(kFileName)) {
    read_vocabulary_file(saved->bytes(), [this](Plan retirement) { learn(std::move(retirement)); });
  }
  file_ = disk.create(kFileName);
  write_to_file(kVocabularyFileHeader);
  for (const Plan& retirement : vocabulary_.retirements()) {
    write_to_file(vocabulary_record(retirement));
  }
}

void SharedVocabulary::learn(Plan retirement) {
  if (vocabulary_.add(std::move(retirement))) {
    const Plan& added = vocabulary_.retirements().back();
    gossip_.added(dht::TopicId::vocabulary, added.word(), added.bytes());
    write_to_file(vocabulary_record(added));
  }
}

void SharedVocabulary::merge(std::string_view fact) {
  if (std::optional<Plan> retirement = Plan::parse(fact)) {
    learn(std::move(*retirement));
  }
}

void SharedVocabulary::scan(dht::Range places, const Visitor& visit) const {
  for (const Plan& retirement : vocabulary_.retirements()) {
    if (places.contains(retirement.word())) {
      visit(retirement.bytes());
    }
  }
}

void SharedVocabulary::write_to_file(std::string_view bytes) {
  if (file_ && !file_->append(bytes)) {
    file_.reset();
  }
}

}  // namespace mosaic::index
