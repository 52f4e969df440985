// Why a file cannot be read, in words for whoever chose it.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "vision/extraction.h"

namespace mosaic::extractor {

class Refused : public std::runtime_error {
 public:
  using Kind = vision::Refusal::Kind;

  Refused(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}

  static Refused damaged();
  static Refused cut_off();
  // A valid file. `kind` ends the sentence "this is".
  static Refused rare(std::string_view kind);
  static Refused out_of_memory();
  static Refused out_of_threads();
  // See vision::Reading::instruction_sets_left_out.
  static Refused no_other_processor();
  // Libraries tell their failures apart only by their words, which would mean nothing to a visitor.
  static Refused from_library(std::string_view words);

  vision::Refusal refusal() const { return {kind_, what()}; }

 private:
  Kind kind_;
};

// Throws Refused unless the file has that page, counted from 0.
void require_page(uint32_t page, uint32_t pages);

}  // namespace mosaic::extractor
