// What the sanitizers are to overlook in the picture libraries. It is linked in, since the extractor is started without
// an environment.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)

// GLib's locks are futexes that the thread sanitizer cannot see, so it would report races all over libvips.
extern "C" const char* __tsan_default_options() { return "ignore_noninstrumented_modules=1"; }

// That option misses what libheif does through our program's own copy of std::vector, when libvips has it save pages.
extern "C" const char* __tsan_default_suppressions() { return "race:libheif.so"; }

// The encoder with which the tests make HEIC pictures.
extern "C" const char* __lsan_default_suppressions() { return "leak:libx265"; }

// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
