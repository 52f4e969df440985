#include "app/client/remote/iiif.h"

#include <fmt/core.h>

#include <map>

#include "app/client/output.h"
#include "app/client/progress.h"
#include "app/client/remote/iiif_document.h"
#include "app/client/side_by_side.h"
#include "app/parse_json.h"
#include "app/peer/secret_files.h"

namespace mosaic::app::client {
namespace {

constexpr size_t kMostDocuments = 1'000'000;
constexpr size_t kMaxDocumentBytes = size_t{64} << 20;
constexpr size_t kDocumentsAtOnce = 6;

struct Source {
  Link link;
  IiifDocument document;
  // For the links in the document.
  bool is_trusted = false;

  void fetch() {
    try {
      if (!is_url(link.url)) {
        throw Rejected("bad_request", "it is no http or https address");
      }
      Download download(std::filesystem::temp_directory_path(), kMaxDocumentBytes);
      download.fetch(link);
      is_trusted = download.is_trusted();
      document = IiifDocument::of(json_in(download.file()), link.url);
    } catch (const Rejected& rejected) {
      document.problems.emplace_back(rejected.what());
    }
  }

  static Json json_in(const std::filesystem::path& file) {
    try {
      return parse_json(read_trimmed(file).value_or(""));
    } catch (const std::runtime_error& error) {
      throw Rejected("bad_request",
                     fmt::format("it is not the JSON of a IIIF manifest or collection: {}", error.what()));
    }
  }
};

// A picture that several canvases show has the texts of the first, unless they disagree on its rights.
class Gathering {
 public:
  explicit Gathering(std::string start) : start_(std::move(start)) {}

  void add(Source source) {
    for (const std::string& problem : source.document.problems) {
      report(source.link.url, problem);
    }
    for (const ManifestRow& row : std::exchange(source.document.rows, {})) {
      const auto [place, is_new] = places_.emplace(row.file, all_.rows.size());
      if (is_new) {
        all_.rows.push_back(row);
        if (!source.is_trusted) {
          all_.untrusted.insert(row.file);
        }
      } else if (auto& rights = all_.rows[place->second].label.rights; !rights) {
        rights = row.label.rights;
      } else if (row.label.rights && row.label.rights != rights && disputed_.insert(row.file).second) {
        report(source.link.url,
               fmt::format("{} has the rights {}, and elsewhere {}", row.file, *row.label.rights, *rights));
      }
    }
    documents_[source.link.url] = std::move(source.document);
  }

  IiifPictures finish() {
    check_totals();
    std::erase_if(all_.rows, [&](const ManifestRow& row) { return disputed_.contains(row.file); });
    return std::move(all_);
  }

 private:
  void report(const std::string& url, std::string_view problem) {
    all_.problems.push_back(printable(fmt::format("{}: {}", url, problem)));
  }

  // Those that the `links` lead to from there, itself included.
  std::set<const IiifDocument*> reach_of(const IiifDocument& start,
                                         std::vector<std::string> IiifDocument::* links) const {
    std::set<const IiifDocument*> reached;
    for (std::vector waiting{&start}; !waiting.empty();) {
      const IiifDocument* document = waiting.back();
      waiting.pop_back();
      if (reached.insert(document).second) {
        for (const std::string& url : document->*links) {
          waiting.push_back(&documents_.at(url));
        }
      }
    }
    return reached;
  }

  size_t count_members(const IiifDocument& collection) const {
    std::set<std::string_view> ids;
    size_t without_id = 0;
    for (const IiifDocument* page : reach_of(collection, &IiifDocument::pages)) {
      ids.insert(page->members.begin(), page->members.end());
      without_id += std::ranges::count(page->members, "");
    }
    ids.erase("");
    return ids.size() + without_id;
  }

  // Pages that overlap or come back empty miss members. The total may also be that of the manifests at any depth.
  void check_totals() {
    std::set<std::string_view> pages;
    for (const auto& [url, document] : documents_) {
      std::ranges::copy_if(document.pages, std::inserter(pages, pages.end()),
                           [&](const auto& page) { return page != url; });
    }
    for (const auto& [url, document] : documents_) {
      if (document.total == 0 || (pages.contains(url) && url != start_)) {
        continue;
      }
      if (const size_t members = count_members(document);
          members < document.total && std::cmp_not_equal(std::ranges::count_if(reach_of(document, &IiifDocument::parts),
                                                                               &IiifDocument::is_manifest),
                                                         document.total)) {
        report(url, fmt::format("it says that it has {}, and names {}", counted(document.total, "member"), members));
      }
    }
  }

  const std::string start_;
  // By their URLs, without their rows.
  std::map<std::string, IiifDocument> documents_;
  IiifPictures all_;
  std::map<std::string, size_t> places_;
  std::set<std::string> disputed_;
};

}  // namespace

IiifPictures read_iiif(const Link& link) {
  Gathering gathering(link.url);
  std::set<std::string> named{link.url};
  std::atomic<size_t> done = 0;
  for (std::vector level{Source{.link = link}}; !level.empty();) {
    side_by_side(kDocumentsAtOnce, [&](size_t index, const std::atomic<bool>& stop) {
      for (; index < level.size() && !stop; index += kDocumentsAtOnce) {
        level[index].fetch();
        show_progress(fmt::format("{} of {} IIIF documents", ++done, named.size()));
      }
    });
    for (Source& source : std::exchange(level, {})) {
      for (const std::string& url : source.document.parts) {
        if (named.insert(url).second) {
          level.push_back({.link = {url, source.is_trusted, link.allowed_hosts, link.start}});
        }
      }
      gathering.add(std::move(source));
    }
    if (named.size() > kMostDocuments) {
      throw std::runtime_error(fmt::format("the collection has over {} documents; publish its parts", kMostDocuments));
    }
  }
  show_progress("");
  return gathering.finish();
}

}  // namespace mosaic::app::client
