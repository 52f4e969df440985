#include "tools/cluster/cluster_file.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "app/peer/secret_files.h"

namespace mosaic::tools::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterPeer, name, pid, machine, region, http, address, data, command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterFile, token, peers, peers_made, machines, regions, host,
                                                host_region, remote_contacts, public_http, peer_options)

namespace {

constexpr const char* kFileName = "cluster.json";

std::filesystem::path file_at(const std::filesystem::path& path) {
  return is_directory(path) ? path / kFileName : path;
}

}  // namespace

ClusterFile ClusterFile::read(const std::filesystem::path& path) {
  const std::filesystem::path file = file_at(path);
  std::ifstream input(file);
  if (!input) {
    throw std::runtime_error(fmt::format("cannot read {}; `mosaic cluster up` makes a cluster", file.string()));
  }
  try {
    return nlohmann::json::parse(input).get<ClusterFile>();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
}

std::filesystem::file_time_type ClusterFile::changed_at(const std::filesystem::path& path) {
  std::error_code left_to_read;
  return last_write_time(file_at(path), left_to_read);
}

bool ClusterFile::exists_in(const std::filesystem::path& folder) { return std::filesystem::exists(folder / kFileName); }

void ClusterFile::remove_from(const std::filesystem::path& folder) { std::filesystem::remove(folder / kFileName); }

void ClusterFile::write(const std::filesystem::path& folder) const {
  app::write_secret(folder / kFileName, nlohmann::json(*this).dump(1));
}

}  // namespace mosaic::tools::cluster
