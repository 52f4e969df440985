#include "app/http/form.h"

#include <fmt/format.h>

#include <cstring>
#include <optional>

#include "app/http/text.h"

namespace mosaic::app {

namespace {

constexpr size_t kMaxBoundaryBytes = 70;
constexpr size_t kMaxPartHeaderBytes = 4096;

// From a header such as `form-data; name="file"; filename="a;b.jpg"`.
std::optional<std::string_view> attribute(std::string_view header, std::string_view wanted) {
  take_until(header, ";");
  while (!header.empty()) {
    const std::string name = lower_case(trimmed(take_until(header, "=")));
    const bool quoted = header.starts_with('"');
    header.remove_prefix(quoted ? 1 : 0);
    const std::string_view value = quoted ? take_until(header, "\"") : trimmed(take_until(header, ";"));
    if (name == wanted) {
      return value;
    }
    if (quoted) {
      take_until(header, ";");
    }
  }
  return std::nullopt;
}

// Unlike string_view::find it takes linear time whatever the bytes, and a body may have hundreds of megabytes.
size_t find(std::string_view bytes, std::string_view wanted) {
  const void* found = memmem(bytes.data(), bytes.size(), wanted.data(), wanted.size());
  return found == nullptr ? std::string_view::npos : static_cast<const char*>(found) - bytes.data();
}

// `text` begins with the line break after a boundary.
std::optional<FormPart> parse_part(std::string_view text) {
  constexpr std::string_view kBlankLine = "\r\n\r\n";
  const size_t header_bytes = text.substr(0, kMaxPartHeaderBytes).find(kBlankLine);
  if (header_bytes == std::string_view::npos) {
    return std::nullopt;
  }
  FormPart part{.bytes = text.substr(header_bytes + kBlankLine.size())};
  for (std::string_view headers = text.substr(0, header_bytes); !headers.empty();) {
    std::string_view line = take_until(headers, "\r\n");
    const std::string name = lower_case(take_until(line, ":"));
    if (name == "content-type") {
      part.content_type = trimmed(line);
    } else if (name == "content-disposition") {
      part.name = attribute(line, "name").value_or("");
      part.is_file = attribute(line, "filename").has_value();
    }
  }
  return part;
}

}  // namespace

Outcome<std::vector<FormPart>> parse_form(std::string_view content_type, std::string_view body) {
  const std::string_view boundary = attribute(content_type, "boundary").value_or("");
  if (boundary.empty() || boundary.size() > kMaxBoundaryBytes) {
    return bad_request(fmt::format("a form's Content-Type needs a boundary of 1 to {} characters", kMaxBoundaryBytes));
  }
  const std::string delimiter = "\r\n--" + std::string(boundary);
  const std::string_view opener = std::string_view(delimiter).substr(2);
  const size_t start = find(body, opener);
  if (start == std::string_view::npos) {
    return bad_request("the form does not contain its boundary");
  }
  body.remove_prefix(start + opener.size());
  std::vector<FormPart> parts;
  while (!body.starts_with("--")) {
    const size_t end = find(body, delimiter);
    const std::optional<FormPart> part = end == std::string_view::npos ? std::nullopt : parse_part(body.substr(0, end));
    if (!part) {
      return bad_request("the form is cut off or malformed");
    }
    if (parts.size() == kMaxFormParts) {
      return Failure{Failure::Kind::too_large, fmt::format("the form is over the limit of {} parts", kMaxFormParts)};
    }
    parts.push_back(*part);
    body.remove_prefix(end + delimiter.size());
  }
  return parts;
}

}  // namespace mosaic::app
