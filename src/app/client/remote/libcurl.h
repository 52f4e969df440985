// libcurl, loaded when a command first meets a URL. Linked, it and its 30 libraries would delay the start of every
// command, and lie in every peer.
#pragma once

#include <curl/curl.h>

namespace mosaic::app::client {

// Thread-safe. Throws std::runtime_error if the library is not installed.
void* libcurl_function(const char* name);

}  // namespace mosaic::app::client

// LIBCURL(curl_easy_init)() calls curl_easy_init().
#define LIBCURL(function) reinterpret_cast<decltype(&(function))>(::mosaic::app::client::libcurl_function(#function))
