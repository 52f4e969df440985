// Feeds arbitrary bytes to the parsers of what users and other peers send. The first byte picks the parser.
//
//   cmake --preset fuzz && ninja -C build-fuzz fuzz-inputs
//   build-fuzz/bin/fuzz-inputs -dict=tests/fuzz/inputs.dict -max_len=2048 -len_control=0 -max_total_time=300
#include <array>

#include "app/http/access.h"
#include "app/http/descriptor_formats.h"
#include "app/http/form.h"
#include "app/http/parameters.h"
#include "app/http/text.h"
#include "app/peer/invite.h"
#include "index/vocabulary/vocabulary_file.h"
#include "search/records/guard.h"
#include "search/records/record_reader.h"
#include "search/records/statement.h"
#include "vision/features_format.h"

namespace mosaic {
namespace {

void check_descriptors(const app::ParsedDescriptors& parsed) {
  if (parsed) {
    check(!parsed->empty() && parsed->size() <= vision::kMaxDescriptors, "the count is within its limits");
  } else {
    app::HttpResponse::of(parsed.failure());
  }
}

// Random changes hardly ever keep a length right, so this supplies the frame around a header and two rows.
void parse_npy_header(std::string_view bytes) {
  std::string file("\x93NUMPY\x01\x00", 8);
  append(file, static_cast<uint16_t>(bytes.size()));
  file += bytes;
  for (const size_t element_bytes : {sizeof(uint8_t), sizeof(float)}) {
    std::string rows(bytes);
    rows.resize(2 * vision::kDimensions * element_bytes);
    check_descriptors(app::parse_npy(file + rows));
  }
}

void parse_form(std::string_view bytes) {
  const std::string_view content_type = app::take_until(bytes, "\n");
  if (const auto parts = app::parse_form(content_type, bytes)) {
    for (const app::FormPart& part : *parts) {
      check(part.bytes.begin() >= bytes.begin() && part.bytes.end() <= bytes.end(), "a part lies within its form");
    }
  }
}

void parse_query(std::string_view bytes) {
  app::Parameters parameters(bytes, "k f b");
  check(parameters.integer("k", 1, 9).value_or(1) <= 9, "a number is within its range");
  check(parameters.fraction("f").value_or(0) <= 1, "a fraction is at most 1");
  parameters.flag("b");
}

void check_headers(std::string_view bytes) {
  const auto line = [&] { return std::string(app::take_until(bytes, "\n")); };
  const app::HttpRequest request{.host = line(), .origin = line(), .fetch_site = line(), .authorization = line()};
  const app::Access access{.token = "a token\nthat no line holds"};
  access.check_host(request);
  app::Access::check_site(request);
  check(access.check_token(request).has_value(), "only the token passes");
}

void parse_features(std::string_view bytes) {
  const auto parsed = vision::parse_features(bytes);
  if (const auto* features = std::get_if<vision::Features>(&parsed)) {
    check(vision::serialize_features(*features).size() == bytes.size(), "every byte is accounted for");
  }
}

void parse_entries(std::string_view bytes) {
  if (const std::optional<dht::Batch> batch = dht::Batch::parse(std::string(bytes))) {
    for (const dht::Entry& entry : *batch) {
      storage::Posting::parse(entry);
      search::genuine_statement(entry);
      search::layout::catalogue_image(entry.name);
    }
  }
}

void parse_record(std::string_view bytes) {
  if (const std::optional<search::Record> record = search::RecordReader::parse(bytes)) {
    const search::Body& body = record->body;
    check(body.keypoints.empty() || body.keypoints.size() == body.codes.size(), "keypoints and codes pair up");
  }
}

using Parser = void (*)(std::string_view);
constexpr std::array kParsers = std::to_array<Parser>({
    [](std::string_view bytes) { check_descriptors(app::parse_npy(bytes)); },
    [](std::string_view bytes) { check_descriptors(app::parse_bvecs(bytes)); },
    [](std::string_view bytes) { check_descriptors(app::parse_fvecs(bytes)); },
    [](std::string_view bytes) { check_descriptors(app::parse_raw_descriptors(bytes)); },
    [](std::string_view bytes) { app::Invite::parse(bytes); },
    [](std::string_view bytes) { search::Objection::parse(bytes); },
    [](std::string_view bytes) { index::read_vocabulary_file(bytes, [](const index::Plan& /*plan*/) {}); },
    parse_npy_header,
    parse_form,
    parse_query,
    check_headers,
    parse_features,
    parse_entries,
    parse_record,
});

}  // namespace
}  // namespace mosaic

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) {
    mosaic::kParsers.at(data[0] % mosaic::kParsers.size())({reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
