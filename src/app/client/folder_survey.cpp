#include "app/client/folder_survey.h"

namespace mosaic::app::client {

void FolderSurvey::note_held(const std::string& id, const std::string& name) {
  const std::lock_guard lock(mutex_);
  names_of_holders_[id].insert(name);
}

void FolderSurvey::note_vacated(const std::string& id, const std::string& name) {
  const std::lock_guard lock(mutex_);
  vacated_.emplace(id, name);
}

void FolderSurvey::note_listed(const std::string& id) {
  const std::lock_guard lock(mutex_);
  listed_.insert(id);
}

void FolderSurvey::note_arrived(const std::string& id) {
  const std::lock_guard lock(mutex_);
  arrived_.insert(id);
}

bool FolderSurvey::has_arrived(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  return arrived_.contains(id);
}

size_t FolderSurvey::holders(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = names_of_holders_.find(id);
  return found == names_of_holders_.end() ? 0 : found->second.size();
}

bool FolderSurvey::is_held(const std::string& id, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = names_of_holders_.find(id);
  return found != names_of_holders_.end() && found->second.contains(name);
}

bool FolderSurvey::is_vacated(const std::string& id, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return vacated_.contains({id, name});
}

bool FolderSurvey::is_listed(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  return listed_.contains(id);
}

}  // namespace mosaic::app::client
