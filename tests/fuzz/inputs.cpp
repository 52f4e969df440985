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
#include "dht/directory/peer_table.h"
#include "dht/entry_wire.h"
#include "dht/upgrade/open_level.h"
#include "index/vocabulary/vocabulary_file.h"
#include "runtime/simulated/world.h"
#include "search/records/guard.h"
#include "search/records/record_reader.h"
#include "search/records/statement.h"
#include "storage/disk_store.h"
#include "transport/versions.h"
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
  if (const std::optional<dht::Batch> batch = dht::batch_from_wire(bytes)) {
    check(dht::batch_from_wire(to_wire(*batch)).value().bytes() == batch->bytes(), "entries travel unchanged");
  }
  if (const std::optional<dht::Batch> batch = dht::Batch::parse(std::string(bytes))) {
    storage::with_codes_in_full(*batch);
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

void parse_peer_fact(std::string_view bytes) {
  if (const std::optional<dht::PeerRow> row = dht::PeerRow::parse(bytes, 0)) {
    check(row->fact() == bytes, "a fact is passed on as it came");
  }
}

void parse_release_name(std::string_view bytes) {
  check(
      std::ranges::all_of(transport::release_name_in(bytes), [](unsigned char letter) { return std::isprint(letter); }),
      "a name is printable");
}

struct FixedLineage final : transport::LineageCheck {
  uint32_t digest() const override { return 1; }
  bool is_confirmed() const override { return true; }
  std::string statement() const override { return {}; }
  void note_kin(bool /*is_confirmed*/) override {}
  void hear(const Heard& /*heard*/) override {}
};

// Frames from a member, each after its length, to a peer that has a call under way.
void receive_frames(std::string_view bytes) {
  constexpr transport::Method kEcho{1, transport::Priority::control};
  simulated::World world(1);
  simulated::Host& host = world.add_host();
  const Address member = world.add_host().address();
  storage::DiskStore store(host.runtime(), {});
  transport::Rpc rpc(host.runtime(), {}, host.address());
  const dht::OpenLevel level(host.runtime(), rpc, store, {"", dht::kFirstLevel + 1, dht::kFirstLevel + 2});
  FixedLineage lineage;
  rpc.check_lineage(&lineage);
  rpc.serve(kEcho, [](const transport::Request& request) { request.reply(request.body); });
  const transport::Rpc::Call call = rpc.start({member, dht::Incarnation{1}}, kEcho, {}, {}, [](const auto&) {});
  transport::Cipher cipher({});
  uint64_t sequence = 0;
  for (ByteReader reader(bytes); !reader.done(); world.run_for(2ms)) {
    std::string datagram;
    cipher.seal({dht::Incarnation{1}, rpc.self().incarnation, ++sequence}, reader.take(reader.read<uint8_t>()), {},
                datagram);
    world.fabric().send(member, host.address(), datagram);
  }
  check(level.get() <= dht::kFirstLevel + 2, "a peer uses no level that it does not know");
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
    parse_peer_fact,
    parse_release_name,
    receive_frames,
});

}  // namespace
}  // namespace mosaic

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) {
    mosaic::kParsers.at(data[0] % mosaic::kParsers.size())({reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
