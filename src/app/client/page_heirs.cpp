#include "app/client/page_heirs.h"

#include <algorithm>
#include <map>

#include "app/client/input_files.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

constexpr size_t kCopiesSought = 50;

std::map<std::string, double> copies_found_by(PeerClient& peer, const ClientRequest& search) {
  const Json answer = peer.call(search);
  if (answer.at("partial") == true) {
    throw Rejected("busy", "only part of the network answered which page replaces which; try again");
  }
  std::map<std::string, double> scores;
  for (const Json& result : answer.at("results")) {
    if (result["match"] == "copy") {
      scores[result["id"]] = result["score"];
    }
  }
  return scores;
}

std::string search_target(const std::string& id) {
  return with_parameters("/v1/search", {{"id", id}, {"k", std::to_string(kCopiesSought)}});
}

std::optional<size_t> position_of(const EarlierImage& image, std::span<const search::ImageId> now) {
  if (image.state == nullptr || image.state->ids.size() != now.size()) {
    return std::nullopt;
  }
  const std::vector<search::ImageId>& then = image.state->ids;
  for (size_t page = 0; page < now.size(); ++page) {
    if (now[page] != then[page] && std::ranges::count(then, now[page]) > 0) {
      return std::nullopt;
    }
  }
  return std::ranges::find(then, image.id(), &search::ImageId::text) - then.begin();
}

}  // namespace

std::map<std::string, double> find_copies(PeerClient& peer, vision::Features page) {
  page.thumbnail.clear();
  return copies_found_by(peer, {.method = "POST",
                                .target = search_target(""),
                                .content_type = std::string(vision::kFeaturesMediaType),
                                .body = vision::serialize_features(page)});
}

std::map<std::string, double> find_copies(PeerClient& peer, const EarlierImage& image) {
  try {
    return copies_found_by(peer, {.method = "POST", .target = search_target(image.id())});
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
    return {};
  }
}

void find_heirs_by_copy(PeerClient& peer, std::span<const vision::Features> pages, std::span<const Proof> proofs,
                        std::span<EarlierImage> earlier) {
  const std::vector<search::ImageId> ids = ids_of(pages);
  std::vector<std::optional<std::map<std::string, double>>> copies(pages.size());
  for (EarlierImage& image : earlier) {
    if (image.heir) {
      continue;
    }
    double best = 0;
    for (size_t page = 0; page < pages.size(); ++page) {
      // A page that stood beside the image is not its rescan, however alike they are.
      if ((proofs[page] == Proof::copy_of_what_is_gone && image.may_have_moved_on) ||
          (image.state != nullptr && std::ranges::count(image.state->ids, ids[page]) > 0)) {
        continue;
      }
      if (!copies[page]) {
        copies[page] = find_copies(peer, pages[page]);
      }
      if (const double score = (*copies[page])[image.id()]; score > best) {
        best = score;
        image.heir = page;
      }
    }
  }
}

void find_heirs_by_position(std::span<const search::ImageId> ids, std::span<const Proof> proofs,
                            std::span<EarlierImage> earlier) {
  for (EarlierImage& image : earlier) {
    const std::optional<size_t> position =
        image.heir || image.may_have_moved_on ? std::nullopt : position_of(image, ids);
    const auto is_rival = [&](const EarlierImage& other) {
      return other.state == image.state && other.heir == position;
    };
    if (position && proofs[*position] == Proof::position && std::ranges::none_of(earlier, is_rival)) {
      image.heir = position;
    }
  }
}

}  // namespace mosaic::app::client
