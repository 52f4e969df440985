#include "extractor/refused.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <initializer_list>

namespace mosaic::extractor {

Refused Refused::damaged() {
  return {Kind::unreadable, "the picture is damaged; use another copy of the file, or save it again from the original"};
}

Refused Refused::cut_off() {
  return {Kind::unreadable, "the picture is damaged: the file ends too early; copy or download it again"};
}

Refused Refused::rare(std::string_view kind) {
  return {Kind::unreadable, fmt::format("this is {}, which Mosaic cannot read; save it as a JPEG or PNG", kind)};
}

Refused Refused::out_of_memory() {
  rlimit memory{};
  getrlimit(RLIMIT_DATA, &memory);
  const std::string limit = memory.rlim_cur == RLIM_INFINITY
                                ? "this machine's"
                                : fmt::format("the limit of {} MiB of", memory.rlim_cur >> 20);
  return {Kind::too_large, fmt::format("reading the picture needs more than {} memory; use a "
                                       "smaller copy, or save it as a TIFF or a JPEG that is not progressive",
                                       limit)};
}

Refused Refused::out_of_threads() {
  return {Kind::busy, "this machine is at its limit on tasks, so the picture could not be read; try again"};
}

Refused Refused::no_other_processor() { return {Kind::unreadable, "no further processor reads this file otherwise"}; }

Refused Refused::from_library(std::string_view words) {
  const auto mention = [&](std::initializer_list<std::string_view> phrases) {
    return std::ranges::any_of(phrases, [&](std::string_view phrase) { return words.find(phrase) != words.npos; });
  };
  // libheif calls these errors of memory.
  if (mention({"Security limit"})) {
    return {Kind::too_large,
            "the picture has longer sides or more parts than its format's decoder allows; use a smaller copy, or save "
            "it as a TIFF"};
  }
  if (mention({"memory", "allocat"})) {
    return out_of_memory();
  }
  if (mention({"nsupported", "not supported", "not implemented", "not configured", "dimensions on decode",
               "undefined bits per pixel"})) {
    return rare("a rare variant of its format");
  }
  return damaged();
}

void require_page(uint32_t page, uint32_t pages) {
  if (page >= pages) {
    throw Refused(Refused::Kind::unreadable,
                  fmt::format("the file has no page {}; its last is page {}", page + 1, pages));
  }
}

}  // namespace mosaic::extractor
