#include "app/client/backup_blocks.h"

#include <ranges>

#include "app/client/backup_sources.h"
#include "search/archive/blocked_items.h"

namespace mosaic::app::client {
namespace {

search::Blocks blocks_at(PeerClient& peer, std::string target) {
  search::Blocks blocks;
  const Json answer = peer.call({.target = std::move(target)}, "blocks");
  for (const Json& block : answer.at("blocks")) {
    if (const auto id = search::ImageId::parse(block.value("image", ""))) {
      blocks.images.try_emplace(*id);
    } else if (const auto key = search::from_hex<search::PublisherId>(block.value("publisher", ""))) {
      blocks.publishers.try_emplace(*key);
    }
  }
  return blocks;
}

}  // namespace

search::Blocks blocks_in_force(PeerClient& peer) { return blocks_at(peer, "/v1/blocks"); }

search::Blocks undecided_blocks(PeerClient& peer, const std::vector<std::filesystem::path>& sources) {
  search::Blocks blocks;
  for (const std::filesystem::path& path : sources) {
    const std::unique_ptr<BackupSource> source = BackupSource::open(path);
    for (auto item = source->next(); item && search::names_blocks(*item); item = source->next()) {
      search::add_named_blocks(*item, blocks);
    }
  }
  if (blocks.images.empty() && blocks.publishers.empty()) {
    return {};
  }
  for (const search::Blocks& decided : {blocks_in_force(peer), blocks_at(peer, "/v1/blocks?lifted=true")}) {
    std::erase_if(blocks.images, [&](const auto& block) { return decided.images.contains(block.first); });
    std::erase_if(blocks.publishers, [&](const auto& block) { return decided.publishers.contains(block.first); });
  }
  return blocks;
}

std::string as_options(const search::Blocks& blocks) {
  std::string options;
  for (const search::ImageId id : blocks.images | std::views::keys) {
    options += " --image " + id.text();
  }
  for (const search::PublisherId& key : blocks.publishers | std::views::keys) {
    options += " --publisher " + search::to_hex(bytes_of(key));
  }
  return options;
}

}  // namespace mosaic::app::client
