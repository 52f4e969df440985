#pragma once

#include <string_view>
#include <vector>

#include "app/http/message.h"

namespace mosaic::app {

// One part of a multipart/form-data body. It borrows from that body.
struct FormPart {
  std::string_view name;
  bool is_file = false;
  std::string_view content_type;
  std::string_view bytes;
};

inline constexpr size_t kMaxFormParts = 16;

Outcome<std::vector<FormPart>> parse_form(std::string_view content_type, std::string_view body);

}  // namespace mosaic::app
