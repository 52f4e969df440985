// Which pictures the files of one sync hold. Only that tells a picture that has moved from one that was rescanned.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

namespace mosaic::app::client {

// Thread-safe. Files are known by their listings' names. An answer is final once every file has been noted.
class FolderSurvey {
 public:
  void note_held(const std::string& id, const std::string& name);
  // The image still has that name, but the file no longer holds it.
  void note_vacated(const std::string& id, const std::string& name);
  // Under the name of a file that holds it.
  void note_listed(const std::string& id);

  size_t holders(const std::string& id) const;
  bool is_held(const std::string& id, const std::string& name) const;
  bool is_vacated(const std::string& id, const std::string& name) const;
  bool is_listed(const std::string& id) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::set<std::string>> names_of_holders_;
  std::set<std::pair<std::string, std::string>> vacated_;
  std::set<std::string> listed_;
};

}  // namespace mosaic::app::client
