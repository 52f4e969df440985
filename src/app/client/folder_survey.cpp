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

void FolderSurvey::note_in_doubt(const std::string& id) {
  const std::lock_guard lock(mutex_);
  in_doubt_.insert(id);
}

void FolderSurvey::note_arrived(const std::string& id) {
  const std::lock_guard lock(mutex_);
  arrived_.insert(id);
}

void FolderSurvey::note_copy(const std::string& id, const std::string& name) {
  const std::lock_guard lock(mutex_);
  names_of_copies_[id].insert(name);
}

void FolderSurvey::note_shared(const std::string& id, const std::string& name, SharedListing shared) {
  const std::lock_guard lock(mutex_);
  shared_.try_emplace({id, name}, std::move(shared));
}

std::set<std::string> FolderSurvey::names_of_holders(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  return names_of_holders_.contains(id) ? names_of_holders_.at(id) : std::set<std::string>();
}

std::set<std::string> FolderSurvey::names_of_copies(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  return names_of_copies_.contains(id) ? names_of_copies_.at(id) : std::set<std::string>();
}

const FolderSurvey::SharedListing* FolderSurvey::shared_listing(const std::string& id, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = shared_.find({id, name});
  return found == shared_.end() ? nullptr : &found->second;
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

bool FolderSurvey::needs_old_names(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  return names_of_holders_.contains(id) && (!listed_.contains(id) || in_doubt_.contains(id));
}

}  // namespace mosaic::app::client
