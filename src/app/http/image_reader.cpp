#include "app/http/image_reader.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "app/http/descriptor_formats.h"
#include "app/http/form.h"
#include "app/http/text.h"
#include "vision/features_format.h"

namespace mosaic::app {

namespace {

// Twice what the most descriptors take as floats.
constexpr size_t kMaxDescriptorBodyBytes = 2 * vision::kMaxDescriptors * vision::kDimensions * sizeof(float);
constexpr size_t kMaxFieldBytes = size_t{32} * 1024;

enum class Format : uint8_t { picture, features, descriptors, npy, form, unnamed, unsupported };

Format format_of(std::string_view content_type) {
  const std::string type = media_type_of(content_type);
  if (type == "application/x-descriptors") {
    return Format::descriptors;
  }
  if (type == vision::kFeaturesMediaType) {
    return Format::features;
  }
  if (type == "application/x-npy") {
    return Format::npy;
  }
  if (type.starts_with("image/")) {
    return Format::picture;
  }
  if (type == "multipart/form-data") {
    return Format::form;
  }
  // What curl and most libraries send when they are told nothing.
  const bool unnamed =
      type.empty() || type == "application/octet-stream" || type == "application/x-www-form-urlencoded";
  return unnamed ? Format::unnamed : Format::unsupported;
}

// Raw descriptors have no mark, and are never guessed: any file of the right length would pass for them.
Format judge_by_content(std::string_view bytes) {
  if (vision::looks_like_features(bytes)) {
    return Format::features;
  }
  return looks_like_npy(bytes) ? Format::npy : Format::picture;
}

// REQUIRES: not `unsupported`.
BodyLimit limit_of(Format format) {
  static const std::string kDescriptorAdvice =
      fmt::format("; an image may have at most {} descriptors", vision::kMaxDescriptors);
  switch (format) {
    case Format::features:
      return {vision::kMaxFeaturesBytes, kDescriptorAdvice};
    case Format::descriptors:
    case Format::npy:
      return {kMaxDescriptorBodyBytes, kDescriptorAdvice};
    default:
      return {vision::kMaxPictureBytes, " for a picture; send a smaller copy"};
  }
}

// Leaves only the form's file in `body`, and returns its format.
Outcome<Format> unwrap_form(std::string_view content_type, std::string& body, Parameters& parameters) {
  const Outcome<std::vector<FormPart>> parts = parse_form(content_type, body);
  if (!parts) {
    return parts.failure();
  }
  if (std::ranges::count_if(*parts, &FormPart::is_file) != 1) {
    return bad_request("the form must hold exactly one file");
  }
  for (const FormPart& part : *parts) {
    if (!part.is_file && part.bytes.size() > kMaxFieldBytes) {
      return Failure{
          Failure::Kind::too_large,
          fmt::format("a field of the form is over the limit of {} bytes; a file needs a filename", kMaxFieldBytes)};
    }
    if (!part.is_file) {
      parameters.add(std::string(part.name), part.bytes);
    }
  }
  const FormPart& file = *std::ranges::find_if(*parts, &FormPart::is_file);
  // Browsers guess a part's type from the file's name, so it counts only where the content cannot tell.
  const Format format = format_of(file.content_type) == Format::descriptors ? Format::descriptors : Format::unnamed;
  body.erase(0, file.bytes.data() - body.data()).resize(file.bytes.size());
  return format;
}

Outcome<vision::Features> features_of(ParsedDescriptors descriptors) {
  if (!descriptors) {
    return descriptors.failure();
  }
  return vision::Features{.descriptors = std::move(*descriptors)};
}

Outcome<vision::Features> features_of(std::variant<vision::Features, vision::MalformedFeatures> parsed) {
  if (auto* malformed = std::get_if<vision::MalformedFeatures>(&parsed)) {
    return bad_request(std::move(malformed->reason));
  }
  return std::get<vision::Features>(std::move(parsed));
}

Failure::Kind kind_of(vision::Refusal::Kind kind) {
  switch (kind) {
    case vision::Refusal::Kind::unreadable:
      return Failure::Kind::bad_request;
    case vision::Refusal::Kind::too_large:
      return Failure::Kind::too_large;
    case vision::Refusal::Kind::unsupported:
      return Failure::Kind::unsupported_type;
    case vision::Refusal::Kind::no_features:
      return Failure::Kind::no_features;
    case vision::Refusal::Kind::busy:
      break;
  }
  return Failure::Kind::busy;
}

// Of one file, as two versions have read it. If they count its pages otherwise, a later number is another page's.
bool is_same_page(const vision::Paging& one, const vision::Paging& other) {
  return one.page == other.page && (one.page == 1 || one.pages == other.pages);
}

}  // namespace

Failure failure_of(vision::Refusal refusal) { return {kind_of(refusal.kind), std::move(refusal.message)}; }

vision::Reading reading_for_search(uint32_t page, bool exhaustive, std::string_view region) {
  using Purpose = vision::Reading::Purpose;
  const std::optional<vision::Region> parsed = parse_region(region);
  return {.page = page,
          .purpose = exhaustive ? Purpose::exhaustive_search : Purpose::search,
          .region = parsed && parsed->lies_within_picture() ? *parsed : vision::Region::whole()};
}

Outcome<BodyLimit> ImageReader::limit_for(std::string_view content_type) {
  if (const Format format = format_of(content_type); format != Format::unsupported) {
    return limit_of(format);
  }
  return Failure{Failure::Kind::unsupported_type,
                 fmt::format("an image cannot be sent as {:.100}; use image/*, {}, application/x-descriptors, "
                             "application/x-npy or multipart/form-data",
                             media_type_of(content_type), vision::kFeaturesMediaType)};
}

Task<Outcome<vision::Features>> ImageReader::read(std::string content_type, std::string body, Parameters* parameters,
                                                  bool for_search, double client_share, std::string tenant,
                                                  std::set<search::ImageId>* former_ids) {
  Outcome<Format> format = format_of(content_type);
  if (*format == Format::form) {
    format = unwrap_form(content_type, body, *parameters);
  }
  if (!format) {
    co_return format.failure();
  }
  format = *format == Format::unnamed ? judge_by_content(body) : *format;
  if (const BodyLimit limit = limit_of(*format); body.size() > limit.bytes) {
    co_return limit.refusal();
  }
  const auto page = static_cast<uint32_t>(parameters->integer("page", 1, UINT32_MAX).value_or(0));
  if (page > 1 && *format != Format::picture) {
    co_return bad_request("only a picture file has pages; leave out the page");
  }
  switch (*format) {
    case Format::descriptors:
      co_return features_of(parse_raw_descriptors(body));
    case Format::npy:
      co_return features_of(parse_npy(body));
    case Format::features:
      co_return features_of(vision::parse_features(body));
    default:
      // No JPEG has any, and so needs no second copy.
      if (!for_search && parameters->flag("unless_removed") && !body.starts_with(vision::kJpegSignature)) {
        co_return co_await extract_with_former_ids(std::move(body), page, client_share, std::move(tenant), former_ids);
      }
      co_return co_await extract(
          std::move(body),
          for_search ? reading_for_search(page, parameters->flag("exhaustive"), parameters->text("region").value_or(""))
                     : vision::Reading{.page = page},
          client_share, std::move(tenant));
  }
}

Task<Outcome<vision::Features>> ImageReader::extract_with_former_ids(std::string picture, uint32_t page,
                                                                     double client_share, std::string tenant,
                                                                     std::set<search::ImageId>* former_ids) {
  Outcome<vision::Features> present = co_await extract(picture, {.page = page}, client_share, tenant);
  if (!present || !present->paging.is_revised) {
    co_return present;
  }
  for (vision::Reading reading{.page = page, .version = 4};
       reading.instruction_sets_left_out < vision::kMostInstructionSets; ++reading.instruction_sets_left_out) {
    const Outcome<vision::Features> former = co_await extract(picture, reading, client_share, tenant);
    if (!former && former.failure().kind == Failure::Kind::busy) {
      co_return former;
    }
    if (!former || !is_same_page(former->paging, present->paging)) {
      break;
    }
    former_ids->insert(search::ImageId::of(former->descriptors));
  }
  former_ids->erase(search::ImageId::of(present->descriptors));
  co_return present;
}

Task<Outcome<vision::Features>> ImageReader::extract(std::string picture, vision::Reading reading, double client_share,
                                                     std::string tenant) {
  if (picture.empty()) {
    co_return bad_request("no picture was sent, or its file is empty; send the picture as the body");
  }
  const Promise<vision::Extraction> promise(process_.runtime().clock);
  auto done = [&io = process_.io(), promise](vision::Extraction result) {
    boost::asio::post(io, [promise, result = std::move(result)]() mutable { promise.set(std::move(result)); });
  };
  extraction_.submit(std::move(picture), std::move(done), reading, client_share, std::move(tenant));
  vision::Extraction extraction = co_await promise.future();
  if (auto* refusal = std::get_if<vision::Refusal>(&extraction)) {
    co_return failure_of(std::move(*refusal));
  }
  co_return std::get<vision::Features>(std::move(extraction));
}

}  // namespace mosaic::app
