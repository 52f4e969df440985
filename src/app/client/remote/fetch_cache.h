// The folder in the user's cache that holds what was fetched for one manifest, and the rules by which that leaves.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>

namespace mosaic::app::client {

// Thread-safe. No command deletes from a folder that another is using.
class FetchCache {
 public:
  // Stands for the manifest. Empty for the folder that all other URLs share.
  explicit FetchCache(std::string source) : source_(std::move(source)) {}

  // In a folder that exists. The file, and those that add an ending to its name, stay until `tidy`.
  std::filesystem::path file_for(const std::string& url);
  // Deletes what was not asked for since the start, if `has_met_all_urls` of a manifest. Once a day, it also deletes
  // what no command has used for long, and what killed ones have left.
  void tidy(bool has_met_all_urls);

 private:
  std::string source_;
  std::mutex mutex_;
  // Empty until it is first needed.
  std::filesystem::path folder_;
  std::unique_ptr<FILE, int (*)(FILE*)> lock_{nullptr, std::fclose};
  std::set<std::filesystem::path> used_;
};

// Its time of change tells when the copy was last used.
std::filesystem::path receipt_beside(std::filesystem::path copy);

}  // namespace mosaic::app::client
