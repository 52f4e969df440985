// Retirements in a file: a peer's own copy of the vocabulary, or a seed for another network.
// See docs/formats/vocabulary.md.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "index/vocabulary/vocabulary.h"

namespace mosaic::index {

inline constexpr std::string_view kVocabularyFileHeader = "mosaic vocabulary 1\n";

// What follows the header for one retirement: its plan, and a checksum of this size.
inline constexpr size_t kVocabularyChecksumBytes = sizeof(uint64_t);
std::string vocabulary_record(const Plan& retirement);
// A whole file, with every plan marked as imported.
std::string export_vocabulary(const Vocabulary& vocabulary);
// Visits the retirements up to the first damage, and returns whether the file had none.
bool read_vocabulary_file(std::string_view file, const std::function<void(Plan)>& visit);

}  // namespace mosaic::index
