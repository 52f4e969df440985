#include <fmt/format.h>

#include <list>

#include "app/client/csv.h"
#include "app/client/draft.h"
#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/profiles.h"
#include "app/client/sync/former_listings.h"

namespace mosaic::app::client {
namespace {

// The file's present id, and then those that earlier versions gave its page.
std::vector<search::ImageId> candidates_for(const InputFile& file) {
  if (const auto given = id_in_place_of(file)) {
    return {*given};
  }
  ExtractorPool extractors;
  try {
    const vision::Features features = read_image(file, extractors);
    std::vector ids{search::ImageId::of(features.descriptors)};
    for (const FormerId& former :
         features.paging.is_revised ? former_ids_of(file, extractors) : std::vector<FormerId>()) {
      if (former.page == features.paging.page && std::ranges::count(ids, former.id) == 0) {
        ids.push_back(former.id);
      }
    }
    return ids;
  } catch (const Rejected& rejected) {
    throw Rejected(rejected.code, fmt::format("{} is neither an id nor a usable file: {}",
                                              printable(file.path.string()), rejected.what()));
  }
}

std::string target_of(PeerClient& client, const InputFile& file, const std::vector<search::ImageId>& candidates) {
  const auto target = [](search::ImageId id) { return "/v1/images/" + id.text(); };
  for (const search::ImageId id : std::span(candidates).first(candidates.size() > 1 ? candidates.size() : 0)) {
    try {
      const Json listings = client.get(target(id)).at("listings");
      const auto fits = [&](const Json& listing) { return sync::name_fits_former_listing(listing.at("name"), file); };
      if (id == candidates.front() || std::any_of(listings.begin(), listings.end(), fits)) {
        return target(id);
      }
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
    }
  }
  return target(candidates.front());
}

Json with_all_listings(PeerClient& client, const std::string& target) {
  Json image = client.call({.target = target + "?after="}, "listings");
  while (image.contains("next")) {
    Json page =
        client.call({.target = with_parameters(target, {{"after", image["next"].get<std::string>()}})}, "listings");
    page["listings"].insert(page["listings"].begin(), image["listings"].begin(), image["listings"].end());
    image = std::move(page);
  }
  std::list<Json> listings = image["listings"];
  listings.sort([](const Json& a, const Json& b) { return a.value("published_at", "") < b.value("published_at", ""); });
  image["listings"] = listings;
  return image;
}

// Its last scan is followed by the marker of the end.
bool is_whole_jpeg(std::string_view file) {
  return file.starts_with("\xFF\xD8") && file.find("\xFF\xD9", file.rfind("\xFF\xDA")) != std::string_view::npos;
}

// A row speaks for a whole file, so pages with the same texts share one.
std::string manifest_of(const Json& listings) {
  std::set<std::string> rows;
  for (const Json& listing : listings) {
    std::string row = csv_cell(listing.value("name", ""));
    for (const auto& [field, member] : kLabelTexts) {
      row += ',' + csv_cell(listing.value(field, ""));
    }
    rows.insert(row + '\n');
  }
  return fmt::format("file,title,url,rights\n{}", fmt::join(rows, ""));
}

}  // namespace

void show_image(const PeerOptions& peer, const std::filesystem::path& id_or_path,
                const std::filesystem::path& thumbnail_file) {
  const std::vector<search::ImageId> candidates = candidates_for({.path = id_or_path});
  PeerClient client(peer);
  const std::string target = target_of(client, {.path = id_or_path}, candidates);
  Json image = with_all_listings(client, target);
  if (!thumbnail_file.empty()) {
    write_file(thumbnail_file, client.download(target + "/thumbnail", "JPEG", is_whole_jpeg));
  }
  std::string text = fmt::format("{}  {} descriptors", shown(image["id"]), shown(image["descriptors"]));
  if (image["width"] > 0) {
    text += fmt::format(", {} x {} pixels", shown(image["width"]), shown(image["height"]));
  }
  Profiles profiles;
  for (const Json& listing : image["listings"]) {
    profiles.note(listing);
  }
  profiles.read(peer);
  for (const Json& listing : image["listings"]) {
    text += fmt::format("\n  {}  {}", describe_listing(listing), profiles.describe_origin(listing));
  }
  profiles.add_to(image);
  print_answer(peer, image, text + "\n" + profiles.legend());
}

void show_audit(const PeerOptions& peer, const std::filesystem::path& id_or_path) {
  const std::vector<search::ImageId> candidates = candidates_for({.path = id_or_path});
  PeerClient client(peer);
  const Json audit = client.get(target_of(client, {.path = id_or_path}, candidates) + "/audit");
  print_answer(peer, audit,
               fmt::format("{}, each on at least {} and {}\n", counted(audit.at("postings"), "posting"),
                           counted(audit.at("min_copies"), "peer"), counted(audit.at("min_machines"), "machine")));
}

void show_listings(const PeerOptions& peer, const std::string& name, const std::string& publisher, bool csv) {
  PeerClient client(peer);
  bool is_partial = false;
  client.accept_partial_catalogues(&is_partial);
  const Json listings = client.listings_named_like(as_utf8(name), publisher);
  std::string text;
  for (const Json& listing : listings) {
    text += fmt::format("{}  {}{}\n", shown(listing["id"]), describe_listing(listing),
                        listing.value("lost", false) ? "  LOST: publish it again" : "");
  }
  if (csv) {
    print_table(manifest_of(listings));
  } else {
    print_answer(peer, is_partial ? Json{{"listings", listings}, {"partial", true}} : Json{{"listings", listings}},
                 text);
  }
  if (is_partial) {
    fmt::print(stderr, "This list is partial: the network is still mending after a recovery.\n");
  } else if (listings.empty() && !peer.json) {
    fmt::print(stderr, "No listings.\n");
  }
}

}  // namespace mosaic::app::client
