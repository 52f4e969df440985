#include "app/client/remote/iiif_document.h"

#include <fmt/core.h>

#include "app/client/remote/download.h"
#include "app/http/text.h"
#include "search/records/record.h"

namespace mosaic::app::client {
namespace {

using Names = std::initializer_list<const char*>;

constexpr std::array kListsOfMembers = {"items", "members", "collections", "manifests"};

// The first of these that the object has, since the versions name them differently. Null if it has none.
const Json& field(const Json& object, Names names) {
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

// Some servers give it as a string.
size_t count_in(const Json& value) {
  return value.is_number_unsigned() ? value.get<size_t>() : std::strtoull(string_of(value).c_str(), nullptr, 10);
}

std::string link_in(const Json& value) {
  return string_of(first(value).is_object() ? field(first(value), {"id", "@id"}) : first(value));
}

// Its values, by the language that each gives. Version 2 has lists of them, and version 3 a map.
void gather_texts(const Json& label, const std::string& language,
                  std::vector<std::pair<std::string, std::string>>& texts) {
  for (const Json& value : each(label)) {
    if (value.contains("@value")) {
      gather_texts(value["@value"], string_of(field(value, {"@language"})), texts);
    } else if (value.is_object()) {
      for (const auto& [key, values] : value.items()) {
        gather_texts(values, key, texts);
      }
    } else if (std::string text = value.is_number() ? value.dump() : string_of(value); !text.empty()) {
      texts.emplace_back(language, std::move(text));
    }
  }
}

// All values of the first language that has any.
std::string text_in(const Json& label) {
  std::vector<std::pair<std::string, std::string>> texts;
  gather_texts(label, "", texts);
  std::string joined;
  for (const auto& [language, text] : texts) {
    joined += language == texts.front().first ? (joined.empty() ? "" : "; ") + text : "";
  }
  return joined;
}

// The document is often another's, so a text that is too long must not keep its picture out.
std::string shortened(std::string text, size_t most_bytes) {
  constexpr std::string_view kEllipsis = "\u2026";
  if (text.size() > most_bytes) {
    size_t end = most_bytes - kEllipsis.size();
    while ((text[end] & 0xc0) == 0x80) {
      --end;
    }
    text.replace(end, std::string::npos, kEllipsis);
  }
  return text;
}

// The canvas's label tells a book's pages apart, so it has the first claim on half of the room.
std::string title_of(const std::string& whole, const std::string& part) {
  const std::string comma = whole.empty() || part.empty() ? "" : ", ";
  const size_t room = search::kMaxTitleBytes - comma.size();
  const std::string start = shortened(whole, room - std::min(part.size(), room / 2));
  return start + comma + shortened(part, room - start.size());
}

std::string type_of(const Json& object) { return string_of(first(field(object, {"type", "@type"}))); }

// Whatever its vocabulary and case, and wherever it stands among the object's types.
bool has_type(const Json& object, Names endings) {
  return std::ranges::any_of(each(field(object, {"type", "@type"})), [&](const Json& type) {
    return std::ranges::any_of(endings, [&](const char* one) { return lower_case(string_of(type)).ends_with(one); });
  });
}

// Texts and models also come as SVG, DjVu, DWG or DXF, which no extractor reads.
bool has_format_of_a_picture(const Json& body) {
  const std::string format = lower_case(string_of(field(body, {"format"})));
  return format.starts_with("image/") &&
         std::ranges::none_of(std::array{"svg", "djvu", "dwg", "dxf"},
                              [&](const char* kind) { return format.find(kind) != std::string::npos; });
}

bool is_picture(const Json& body) {
  const std::string format = lower_case(string_of(field(body, {"format"})));
  const bool has_type_of_a_picture = std::ranges::any_of(each(field(body, {"type", "@type"})), [&](const Json& type) {
    const std::string name = lower_case(string_of(type));
    // A moving image without a format may be an animation.
    return name.ends_with("image") && (!name.ends_with("movingimage") || format.empty());
  });
  return type_of(body).empty() || has_type_of_a_picture || (is_url(link_in(body)) && has_format_of_a_picture(body));
}

bool is_video(const Json& body) {
  return has_type(body, {"movingimage"}) && lower_case(string_of(field(body, {"format"}))).starts_with("video/");
}

bool is_other_medium(const Json& body) {
  return has_type(body, {"sound", "audio", "video", "movingimage", "text", "textualbody", "document", "dataset",
                         "model", "physicalobject"});
}

// In the order in which to try them. Version 2 may offer to show nothing, and no extractor reads a drawing in SVG.
std::vector<const Json*> options_of(const Json& choice) {
  std::vector<const Json*> options;
  for (const char* name : {"default", "items", "item"}) {
    for (const Json& option : each(field(choice, {name}))) {
      if (link_in(option) != "rdf:nil") {
        options.push_back(&option);
      }
    }
  }
  std::ranges::stable_partition(options, [](const Json* option) {
    return !lower_case(string_of(field(*option, {"format"}))).starts_with("image/svg");
  });
  return options;
}

bool lists_members(const Json& collection) {
  const auto has_list = [&](const char* name) {
    const Json& members = field(collection, {name});
    return members.is_array() || !link_in(members).empty();
  };
  return std::ranges::any_of(kListsOfMembers, has_list) || has_list("first");
}

std::string_view without_fragment(std::string_view url) { return take_until(url, "#"); }

// What a resource says of itself overrides what was said of the whole. A text that nothing gives keeps its value.
LabelChange label_within(LabelChange label, const Json& resource) {
  if (const std::string homepage = link_in(field(resource, {"homepage", "related"}));
      !homepage.empty() && homepage.size() <= search::kMaxUrlBytes) {
    label.url = homepage;
  }
  std::string rights;
  for (const Json& statement : each(field(resource, {"rights", "license"}))) {
    const std::string text = link_in(statement).empty() ? text_in(statement) : link_in(statement);
    if (rights.empty() || rights.size() + text.size() < search::kMaxRightsBytes) {
      rights += (rights.empty() || text.empty() ? "" : " ") + text;
    }
  }
  if (!rights.empty()) {
    label.rights = shortened(rights, search::kMaxRightsBytes);
  }
  return label;
}

// "xywh=percent:1,2,3,4" as the Image API spells it. Empty if it names no rectangle.
std::string region_in(std::string_view fragment) {
  if (take_until(fragment, "=") != "xywh") {
    return "";
  }
  return fmt::format("{}{}", fragment.starts_with("percent:") ? "pct:" : "", fragment.substr(fragment.find(':') + 1));
}

// Version 2 gives a service no type. If none says that it is for images, the first is taken to be.
const Json& image_service_of(const Json& picture) {
  for (const Json& service : each(field(picture, {"service"}))) {
    const auto names_image_api = [&](const char* name) {
      return link_in(field(service, {name})).find("/image") != std::string::npos;
    };
    if (type_of(service).starts_with("ImageService") || names_image_api("profile") || names_image_api("@context")) {
      return service;
    }
  }
  return first(field(picture, {"service"}));
}

// The address of as much of the picture as is shown, since the rest may be another work. Empty if that has none.
std::string url_of(const Json& picture, const Json& selector) {
  std::string whole = link_in(picture);
  std::string region =
      whole.find("#xywh=") == std::string::npos ? "full" : region_in(whole.substr(whole.find('#') + 1));
  if (!type_of(selector).ends_with("ImageApiSelector")) {
    region = selector.empty() ? region : region_in(string_of(field(selector, {"value"})));
  } else if (selector.contains("region")) {
    region = string_of(selector["region"]);
  }
  if (region == "full") {
    return whole;
  }
  const Json& service = image_service_of(picture);
  if (region.empty() || link_in(service).empty()) {
    return "";
  }
  return fmt::format("{}/{}/{}/0/default.jpg", link_in(service), region,
                     type_of(service) == "ImageService3" ? "max" : "full");
}

// Only an empty list says that there is nothing. A resource without its list may be a reference to anything.
class Reader {
 public:
  Reader(IiifDocument& document, std::string_view url) : document_(document), url_(url) {}

  // It `is_own` if it is the document itself, or one of its pages.
  void add_manifest_or_collection(const Json& resource, bool is_own) {
    if (type_of(resource).ends_with("Manifest")) {
      add_manifest(resource);
    } else if (type_of(resource).ends_with("Collection")) {
      add_collection(resource, is_own);
    } else {
      document_.problems.emplace_back("it is not the JSON of a IIIF manifest or collection");
    }
  }

 private:
  void add_collection(const Json& collection, bool is_own) {
    if (!lists_members(collection)) {
      document_.problems.push_back(
          fmt::format("the collection \"{}\" has no list of members", text_in(field(collection, {"label"}))));
    }
    for (const char* name : kListsOfMembers) {
      for (const Json& member : each(field(collection, {name}))) {
        add_member(member, false);
        if (is_own) {
          document_.members.push_back(link_in(member));
        }
      }
    }
    for (const char* name : {"first", "next"}) {
      for (const Json& page : each(field(collection, {name}))) {
        add_member(page, is_own);
      }
    }
  }

  void add_member(const Json& member, bool is_own_page) {
    const std::string url = link_in(member);
    const bool is_only_here = url != without_fragment(url) && without_fragment(url) == without_fragment(url_);
    const bool is_embedded = is_only_here || (type_of(member).ends_with("Collection") && lists_members(member));
    const size_t earlier_parts = document_.parts.size();
    if (is_embedded) {
      add_manifest_or_collection(member, is_own_page);
    }
    // An embedded list may be abridged, and some servers give each reference an empty one.
    if (!is_only_here && (is_url(url) || document_.parts.size() == earlier_parts)) {
      document_.parts.push_back(url);
      document_.pages.insert(document_.pages.end(), is_own_page ? 1 : 0, url);
    }
  }

  void add_manifest(const Json& manifest) {
    const LabelChange label = label_within({}, manifest);
    std::vector<std::pair<const Json*, LabelChange>> canvases;
    // Further sequences only put the first one's canvases in another order, and are rightly just referred to.
    for (const Json& sequence : manifest.contains("sequences") ? each(manifest["sequences"]) : each(manifest)) {
      for (const Json& canvas : each(field(sequence, {"canvases", "items"}))) {
        canvases.emplace_back(&canvas, label_within(label_within(label, sequence), canvas));
      }
    }
    const std::string title = text_in(field(manifest, {"label"}));
    if (canvases.empty()) {
      document_.problems.push_back(fmt::format("the manifest \"{}\" has no canvas", title));
    }
    for (auto& [canvas, own_label] : canvases) {
      const std::string part = canvases.size() > 1 ? text_in(field(*canvas, {"label"})) : "";
      if (!title.empty() || !part.empty()) {
        own_label.title = title_of(title, part);
      }
      add_canvas(*canvas, own_label);
    }
  }

  void add_canvas(const Json& canvas, const LabelChange& label) {
    // Version 2 has no pages between a canvas and its annotations.
    for (const Json& page : canvas.contains("images") ? each(canvas) : contents_of(canvas, {"items"}, label)) {
      for (const Json& annotation : contents_of(page, {"images", "items"}, label)) {
        for (const Json& body : contents_of(annotation, {"body", "resource"}, label)) {
          add_body(body, label_within(label_within(label, page), annotation), nullptr);
        }
      }
    }
  }

  void add_body(const Json& body, const LabelChange& outer_label, const Json& selector) {
    const LabelChange label = label_within(outer_label, body);
    if (has_type(body, {"choice"})) {
      add_first_picture_of(body, label, selector);
    } else if (has_type(body, {"composite", "list", "independents"}) && !has_type(body, {"image"})) {
      for (const Json& item : contents_of(body, {"items", "item"}, label)) {
        add_body(item, label, selector);
      }
    } else if (has_type(body, {"specificresource"})) {
      add_body(field(body, {"source", "full"}), label, body.contains("selector") ? first(body["selector"]) : selector);
    } else if (is_picture(body)) {
      const std::string url = url_of(body, selector);
      // What an image service gives of it is a picture all the same.
      if (is_video(body) && (url.empty() || url == link_in(body))) {
        return;
      }
      if (is_url(url)) {
        document_.rows.push_back({.file = url, .label = label, .part_of = url == link_in(body) ? "" : link_in(body)});
      } else {
        report(label, is_url(link_in(body)) ? "shows a part of a picture, which no image service offers" : kNoPicture);
      }
    } else if (!is_other_medium(body)) {
      report(label, fmt::format("shows something of the unknown type {}", type_of(body)));
    }
  }

  void add_first_picture_of(const Json& choice, const LabelChange& label, const Json& selector) {
    const auto count_outcomes = [this] { return document_.rows.size() + document_.problems.size(); };
    const size_t before = count_outcomes();
    const std::vector<const Json*> options = options_of(choice);
    for (const Json* option : options) {
      add_body(*option, label, selector);
      if (count_outcomes() > before) {
        return;
      }
    }
    if (options.empty()) {
      report(label, kNoPicture);
    }
  }

  std::span<const Json> contents_of(const Json& resource, Names names, const LabelChange& label) {
    if (field(resource, names).is_null()) {
      report(label, kNoPicture);
    }
    return each(field(resource, names));
  }

  void report(const LabelChange& canvas, std::string_view problem) {
    document_.problems.push_back(fmt::format("\"{}\" {}", canvas.title.value_or(""), problem));
  }

  static constexpr std::string_view kNoPicture = "has no picture at an http or https address";

  IiifDocument& document_;
  std::string_view url_;
};

}  // namespace

IiifDocument IiifDocument::of(const Json& json, std::string_view url) {
  const size_t total = count_in(field(json, {"total"}));
  IiifDocument document{.total = total - std::min(total, count_in(field(json, {"startIndex"}))),
                        .is_manifest = type_of(json).ends_with("Manifest")};
  Reader(document, url).add_manifest_or_collection(json, true);
  return document;
}

}  // namespace mosaic::app::client
