#include "app/client/sync/earlier_urls.h"

#include <ranges>

#include "app/client/remote/download.h"

namespace mosaic::app::client::sync {

EarlierUrls::EarlierUrls(const Holdings& holdings, Collection collection) {
  for (const auto& [key, entry] : holdings.all()) {
    if (entry.live && entry.note && entry.note->is_claimed_by(collection)) {
      names_.insert(entry.live->name);
      paths_.emplace(without_hidden_query(entry.live->name));
      images_.insert(key.image);
    }
  }
}

std::vector<const File*> EarlierUrls::new_among(std::span<const File> files) const {
  auto urls = files | std::views::filter(&File::is_remote);
  std::map<std::string_view, size_t> at_path;
  for (const File& url : urls) {
    ++at_path[without_hidden_query(url.name)];
  }
  std::vector<const File*> added;
  for (const File& url : urls) {
    const std::string_view path = without_hidden_query(url.name);
    if (!names_.contains(url.name) && (at_path[path] > 1 || !paths_.contains(path))) {
      added.push_back(&url);
    }
  }
  return added;
}

bool EarlierUrls::are_exchanged_in(std::span<const File> files) const {
  const size_t added = new_among(files).size();
  return added > 0 && std::ranges::count_if(files, &File::is_remote) - added < names_.size();
}

bool EarlierUrls::may_hide_placeholder(std::span<const File> files,
                                       const std::function<bool(ImageId)>& is_removed) const {
  std::map<ImageId, size_t> showing;
  for (const File& url : files | std::views::filter(&File::is_remote)) {
    for (const Page& page : url.pages) {
      ++showing[page.id];
    }
  }
  bool have_changed = false;
  bool has_newcomer = false;
  for (const File* url : new_among(files)) {
    has_newcomer |= url->is_blank;
    for (const Page& page : url->pages) {
      const size_t before = images_.count(page.id);
      const size_t now = showing[page.id];
      // A picture has moved, or a new one has come to several URLs at once.
      have_changed |= before > 0 ? now <= before : now > 1 && !is_removed(page.id);
      has_newcomer |= now > before && (now > 1 || !is_removed(page.id));
    }
  }
  return !images_.empty() && have_changed && has_newcomer;
}

}  // namespace mosaic::app::client::sync
