#include "app/client/copies/report.h"

#include <fmt/core.h>

#include <set>

#include "app/client/csv.h"
#include "app/client/output.h"

namespace mosaic::app::client::copies {
namespace {

std::set<size_t> groups_named_in(const std::vector<Match>& matches) {
  std::set<size_t> numbers;
  for (const Match& match : matches) {
    numbers.insert(match.group);
  }
  numbers.erase(0);
  return numbers;
}

}  // namespace

Json Report::json() const {
  Json report{{"images", images}, {"matches", Json::array()}, {"groups", Json::array()}, {"partial", partial}};
  for (const Match& match : matches) {
    report["matches"].push_back({{"listing", match.listing},
                                 {"copy", match.copy},
                                 {"match", match.verdict},
                                 {"score", match.score},
                                 {"mirrored", match.mirrored}});
    if (match.is_duplicate()) {
      report["matches"].back()["group"] = match.group;
    }
  }
  for (const size_t number : groups_named_in(matches)) {
    report["groups"].push_back({{"group", number}, {"listings", groups[number - 1]}});
  }
  profiles.add_to(report);
  return report;
}

std::string Report::csv() const {
  std::string table =
      "id,name,title,match,score,group,copy id,copy name,copy title,copy url,copy rights,copy publisher,"
      "copy publisher name,published at,copy published at\n";
  for (const Match& match : matches) {
    for (const char* field : {"id", "name", "title"}) {
      table += csv_cell(match.listing.value(field, "")) + ',';
    }
    table += fmt::format("{},{:.3f},{}", csv_cell(match.verdict), match.score,
                         match.is_duplicate() ? std::to_string(match.group) : "");
    for (const char* field : {"id", "name", "title", "url", "rights", "publisher"}) {
      table += ',' + csv_cell(match.copy.value(field, ""));
    }
    table +=
        fmt::format(",{},{},{}\n", csv_cell(profiles.name_of(match.copy)),
                    csv_cell(match.listing.value("published_at", "")), csv_cell(match.copy.value("published_at", "")));
  }
  return table;
}

std::string Report::text() const {
  std::string text;
  const auto line_of = [](const Json& listing) {
    return fmt::format("{}  {}", shown(listing["id"]), describe_listing(listing));
  };
  const auto own_line_of = [&](const Json& listing) {
    return line_of(listing) + describe_texts(listing, {{"published_at", "  since {}"}});
  };
  for (const size_t number : groups_named_in(matches)) {
    text += fmt::format("{} of your listings show one picture:\n", groups[number - 1].size());
    for (const Json& listing : groups[number - 1]) {
      text += fmt::format("  {}\n", own_line_of(listing));
    }
  }
  const Json* heading = nullptr;
  for (const Match& match : matches) {
    if (match.is_duplicate()) {
      continue;
    }
    if (heading == nullptr || *heading != match.listing) {
      heading = &match.listing;
      text += own_line_of(*heading) + '\n';
    }
    text += fmt::format("  {:<9}  {:.3f}  {}{}  {}\n", printable(match.verdict), match.score, line_of(match.copy),
                        match.mirrored ? "  [mirrored]" : "", profiles.describe_origin(match.copy));
  }
  return text + profiles.legend();
}

}  // namespace mosaic::app::client::copies
