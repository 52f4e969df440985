#include "app/client/remote/iiif.h"

#include <fmt/core.h>

#include <fstream>

#include "app/client/peer_client.h"
#include "app/client/progress.h"
#include "app/client/side_by_side.h"

namespace mosaic::app::client {
namespace {

constexpr size_t kMostDocuments = 1'000'000;
constexpr size_t kMaxDocumentBytes = size_t{64} << 20;
constexpr size_t kDocumentsAtOnce = 6;

// The first of these that the object has, since the versions name them differently. Null if it has none.
const Json& field(const Json& object, std::initializer_list<const char*> names) {
  static const Json kNothing;
  const auto* found = std::ranges::find_if(names, [&](const char* name) { return object.contains(name); });
  return found == names.end() ? kNothing : object[*found];
}

// Most values may stand alone or in a list.
std::span<const Json> each(const Json& value) {
  return value.is_array() ? std::span(value.get_ref<const Json::array_t&>())
                          : std::span(&value, value.is_null() ? 0 : 1);
}

const Json& first(const Json& value) { return each(value).empty() ? value : each(value).front(); }

std::string string_of(const Json& value) { return value.is_string() ? value.get<std::string>() : ""; }

std::string link_in(const Json& value) {
  return string_of(first(value).is_object() ? field(first(value), {"id", "@id"}) : first(value));
}

// In the first language given.
std::string text_in(const Json& label) {
  const Json& one = first(label);
  if (!one.is_object() || one.empty()) {
    return string_of(one);
  }
  return string_of(first(one.contains("@value") ? one["@value"] : one.front()));
}

std::vector<const Json*> children(const std::vector<const Json*>& parents, std::initializer_list<const char*> names) {
  std::vector<const Json*> found;
  for (const Json* parent : parents) {
    for (const Json& child : each(field(*parent, names))) {
      found.push_back(&child);
    }
  }
  return found;
}

std::string type_of(const Json& object) { return string_of(first(field(object, {"type", "@type"}))); }

std::vector<std::string> pictures_on(const Json& canvas) {
  std::vector<std::string> urls;
  // A page that is only referred to may have any picture.
  if (std::ranges::any_of(children({&canvas}, {"items"}), [](const Json* page) { return !page->contains("items"); })) {
    urls.emplace_back();
  }
  const auto paintings =
      canvas.contains("images") ? children({&canvas}, {"images"}) : children(children({&canvas}, {"items"}), {"items"});
  for (const Json* body : children(paintings, {"body", "resource"})) {
    const Json& chosen = type_of(*body).ends_with("Choice") ? first(field(*body, {"default", "items"})) : *body;
    const Json& whole = type_of(chosen).ends_with("SpecificResource") ? field(chosen, {"source", "full"}) : chosen;
    if (type_of(whole).empty() || type_of(whole).ends_with("Image")) {
      urls.push_back(link_in(whole));
    }
  }
  return urls;
}

struct Document : IiifPictures {
  // Those that a collection names.
  std::vector<std::string> parts;
  bool is_trusted = false;
};

void add_pictures(const std::string& url, const Json& manifest, Document& document) {
  const auto canvases = manifest.contains("sequences") ? children(children({&manifest}, {"sequences"}), {"canvases"})
                                                       : children({&manifest}, {"items"});
  for (const Json* canvas : canvases) {
    // A text that the document lacks keeps its value.
    const auto link = [&](std::initializer_list<const char*> names) -> std::optional<std::string> {
      const std::string found = link_in(field(field(*canvas, names).is_null() ? manifest : *canvas, names));
      return found.empty() ? std::nullopt : std::optional(found);
    };
    std::string title = text_in(field(manifest, {"label"}));
    if (const std::string part = text_in(field(*canvas, {"label"})); canvases.size() > 1 && !part.empty()) {
      title += (title.empty() ? "" : ", ") + part;
    }
    for (const std::string& picture : pictures_on(*canvas)) {
      if (!is_url(picture)) {
        document.problems.push_back(fmt::format("{}: \"{}\" has no picture at an http or https address", url, title));
        continue;
      }
      document.rows.push_back({.file = picture,
                               .label = {.title = title.empty() ? std::nullopt : std::optional(title),
                                         .url = link({"homepage", "related"}),
                                         .rights = link({"rights", "license"})}});
    }
  }
}

Json fetch_json(const Link& link, Download& download) {
  if (!is_url(link.url)) {
    throw Rejected("bad_request", "it is no http or https address");
  }
  download.fetch(link);
  return Json::parse(std::ifstream(download.file()), nullptr, false);
}

Document read_document(const Link& link) {
  const std::string& url = link.url;
  Document document;
  try {
    Download download(std::filesystem::temp_directory_path(), kMaxDocumentBytes);
    const Json json = fetch_json(link, download);
    document.is_trusted = download.is_trusted();
    if (type_of(json).ends_with("Manifest")) {
      add_pictures(url, json, document);
    } else if (type_of(json).ends_with("Collection")) {
      for (const char* name : {"items", "members", "collections", "manifests", "first", "next"}) {
        std::ranges::transform(each(field(json, {name})), std::back_inserter(document.parts), link_in);
      }
    } else {
      throw Rejected("bad_request", "it is not the JSON of a IIIF manifest or collection");
    }
  } catch (const Rejected& rejected) {
    document.problems.push_back(fmt::format("{}: {}", url, rejected.what()));
  }
  return document;
}

}  // namespace

IiifPictures read_iiif(const Link& link) {
  IiifPictures all;
  std::set<std::string> named{link.url};
  std::set<std::string> pictures;
  std::atomic<size_t> done = 0;
  for (std::vector level{link}; !level.empty();) {
    std::vector<Document> documents(level.size());
    side_by_side(kDocumentsAtOnce, [&](size_t index, const std::atomic<bool>& stop) {
      for (; index < level.size() && !stop; index += kDocumentsAtOnce) {
        documents[index] = read_document(level[index]);
        show_progress(fmt::format("{} of {} IIIF documents", ++done, named.size()));
      }
    });
    level.clear();
    for (const Document& document : documents) {
      std::ranges::copy(document.problems, std::back_inserter(all.problems));
      for (const ManifestRow& row : document.rows) {
        if (pictures.insert(row.file).second) {
          all.rows.push_back(row);
          if (!document.is_trusted) {
            all.untrusted.insert(row.file);
          }
        }
      }
      for (const std::string& part : document.parts) {
        if (named.insert(part).second) {
          level.push_back({part, document.is_trusted, link.allowed_hosts});
        }
      }
    }
    if (named.size() > kMostDocuments) {
      throw std::runtime_error(fmt::format("the collection has over {} documents; publish its parts", kMostDocuments));
    }
  }
  show_progress("");
  return all;
}

}  // namespace mosaic::app::client
