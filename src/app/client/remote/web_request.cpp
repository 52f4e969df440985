#include "app/client/remote/web_request.h"

#include <fmt/format.h>

#include <array>
#include <fstream>
#include <memory>
#include <optional>

#include "app/client/peer_client.h"
#include "app/client/remote/libcurl.h"
#include "app/user_folders.h"

namespace mosaic::app::client {
namespace {

constexpr long kSecondsToConnect = 30;
constexpr long kSecondsOfSilence = 60;
constexpr long kSecondsInAll = 1800;

class Transfer {
 public:
  template <typename Value>
  void set(CURLoption option, Value value) {
    if (const CURLcode error = LIBCURL(curl_easy_setopt)(handle_.get(), option, value); error != CURLE_OK) {
      throw Rejected("bad_request", fmt::format("it cannot be fetched: {}", LIBCURL(curl_easy_strerror)(error)));
    }
  }

  CURLcode perform() { return LIBCURL(curl_easy_perform)(handle_.get()); }

  template <typename Value>
  Value get(CURLINFO what) const {
    Value value{};
    LIBCURL(curl_easy_getinfo)(handle_.get(), what, &value);
    return value;
  }

  std::string header(const char* name) const {
    curl_header* found = nullptr;
    return LIBCURL(curl_easy_header)(handle_.get(), name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK ? found->value : "";
  }

 private:
  std::unique_ptr<CURL, void (*)(CURL*)> handle_{LIBCURL(curl_easy_init)(), LIBCURL(curl_easy_cleanup)};
};

using List = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

List list_of(const std::string& line) {
  return {LIBCURL(curl_slist_append)(nullptr, line.c_str()), LIBCURL(curl_slist_free_all)};
}

struct Body {
  std::ofstream file;
  size_t most_bytes = 0;
  size_t bytes = 0;

  static size_t append(const char* piece, size_t /*one*/, size_t size, void* self) {
    Body& body = *static_cast<Body*>(self);
    body.bytes += size;
    return body.bytes <= body.most_bytes && body.file.write(piece, size) ? size : 0;
  }
};

bool fits_in_a_header(std::string_view value) {
  return !value.empty() && std::ranges::none_of(value, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; });
}

std::string stamp_of(const Transfer& transfer) {
  const auto time_in = [&](const char* name) { return LIBCURL(curl_getdate)(transfer.header(name).c_str(), nullptr); };
  const time_t modified = time_in("Last-Modified");
  // A file may change again within the second in which it is sent.
  return modified <= 0 || modified == time_in("Date")
             ? ""
             : fmt::format("{} {}", modified, transfer.get<curl_off_t>(CURLINFO_CONTENT_LENGTH_DOWNLOAD_T));
}

Cookies cookies_of(const Transfer& transfer) {
  const List list(transfer.get<curl_slist*>(CURLINFO_COOKIELIST), LIBCURL(curl_slist_free_all));
  Cookies cookies;
  for (const curl_slist* entry = list.get(); entry != nullptr; entry = entry->next) {
    cookies.emplace_back(entry->data);
  }
  return cookies;
}

// Nothing if the body is to be decoded, and is not in the encoding that its header names.
std::optional<WebAnswer> exchange_with(const Destination& to, const WebRequest& request, bool decodes) {
  const List addresses = list_of(fmt::format("{}:{}:{}", to.host, to.port, fmt::join(to.addresses, ",")));
  const List condition = list_of("If-None-Match: " + request.unless_tag);
  std::array<char, CURL_ERROR_SIZE> error{};
  Body body{.file = std::ofstream(request.file, std::ios::binary), .most_bytes = request.most_bytes};
  Transfer transfer;
  transfer.set(CURLOPT_URL, to.url.c_str());
  transfer.set(CURLOPT_PROTOCOLS_STR, "http,https");
  // Asked again, a name server might give other addresses. A host with a colon is an IPv6 address itself.
  if (!to.addresses.empty() && to.host.find(':') == std::string::npos) {
    transfer.set(CURLOPT_RESOLVE, addresses.get());
  }
  if (fits_in_a_header(request.unless_tag)) {
    transfer.set(CURLOPT_HTTPHEADER, condition.get());
  }
  for (const auto& [option, variable] :
       {std::pair{CURLOPT_CAINFO, "SSL_CERT_FILE"}, {CURLOPT_CAPATH, "SSL_CERT_DIR"}}) {
    if (const std::optional<std::string> path = environment_value(variable)) {
      transfer.set(option, path->c_str());
    }
  }
  // The empty name turns cookies on, and reads no file.
  transfer.set(CURLOPT_COOKIEFILE, "");
  for (const std::string& cookie : request.cookies) {
    transfer.set(CURLOPT_COOKIELIST, cookie.c_str());
  }
  transfer.set(CURLOPT_USERAGENT, "mosaic curl/" LIBCURL_VERSION);
  // A body that is compressed all the same is decoded.
  transfer.set(CURLOPT_ACCEPT_ENCODING, "identity");
  transfer.set(CURLOPT_HTTP_CONTENT_DECODING, decodes ? 1L : 0L);
  transfer.set(CURLOPT_NOBODY, request.file.empty() ? 1L : 0L);
  transfer.set(CURLOPT_FAILONERROR, 1L);
  transfer.set(CURLOPT_NOSIGNAL, 1L);
  transfer.set(CURLOPT_CONNECTTIMEOUT, kSecondsToConnect);
  transfer.set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  transfer.set(CURLOPT_LOW_SPEED_TIME, kSecondsOfSilence);
  transfer.set(CURLOPT_TIMEOUT, kSecondsInAll);
  transfer.set(CURLOPT_MAXFILESIZE_LARGE, static_cast<curl_off_t>(request.most_bytes));
  transfer.set(CURLOPT_WRITEFUNCTION, &Body::append);
  transfer.set(CURLOPT_WRITEDATA, &body);
  transfer.set(CURLOPT_ERRORBUFFER, error.data());

  const CURLcode result = transfer.perform();
  if (result == CURLE_FILESIZE_EXCEEDED || body.bytes > body.most_bytes) {
    reject_as_longer_than(request.most_bytes);
  }
  if (decodes && result == CURLE_BAD_CONTENT_ENCODING) {
    return std::nullopt;
  }
  body.file.close();
  if (!request.file.empty() && !body.file) {
    return WebAnswer{.error = "cannot write " + request.file.string()};
  }
  if (const long refusal = transfer.get<long>(CURLINFO_HTTP_CONNECTCODE); result != CURLE_OK && refusal >= 300) {
    return WebAnswer{.error = fmt::format("the proxy answers {}", refusal)};
  }
  if (result != CURLE_OK && result != CURLE_HTTP_RETURNED_ERROR) {
    return WebAnswer{.error = error.front() != 0 ? error.data() : LIBCURL(curl_easy_strerror)(result),
                     .has_timed_out = result == CURLE_OPERATION_TIMEDOUT};
  }
  const char* location = transfer.get<const char*>(CURLINFO_REDIRECT_URL);
  return WebAnswer{.status = transfer.get<long>(CURLINFO_RESPONSE_CODE),
                   .location = location != nullptr ? location : "",
                   .retry_after = std::chrono::seconds(transfer.get<curl_off_t>(CURLINFO_RETRY_AFTER)),
                   .tag = fits_in_a_header(transfer.header("ETag")) ? transfer.header("ETag") : "",
                   .stamp = stamp_of(transfer),
                   .cookies = cookies_of(transfer)};
}

}  // namespace

// Object stores echo whatever `Content-Encoding` an upload had.
WebAnswer ask(const Destination& to, const WebRequest& request) {
  const std::optional<WebAnswer> decoded = exchange_with(to, request, true);
  return decoded ? *decoded : *exchange_with(to, request, false);
}

void reject_as_longer_than(size_t most_bytes) {
  throw Rejected("too_large", fmt::format("it is over the limit of {} MiB", most_bytes >> 20));
}

}  // namespace mosaic::app::client
