# Each target works alone on a fresh Debian 12, and installs the packages that it lacks.
PYTHON := /usr/bin/python3
JOBS ?= $(shell nproc)

LIBRARIES := libboost1.81-dev libsodium-dev libgcrypt20-dev libprotobuf-dev nlohmann-json3-dev libcli11-dev libfmt-dev \
  libgtest-dev libgmock-dev libxxhash-dev libvips-dev libopencv-features2d-dev libutf8proc-dev libssl-dev \
  libseccomp-dev libde265-dev libaom-dev libminiupnpc-dev libnatpmp-dev libcurl4-openssl-dev libloc-dev
BUILD_PACKAGES := clang-19 lld ccache cmake ninja-build pkg-config protobuf-compiler $(LIBRARIES)
DEMO_PACKAGES := python3 libvips-tools lomiri-wallpapers-16.04 lomiri-wallpapers-20.04
DEB_PACKAGES := dpkg-dev file
# miniupnpd-nftables has the program alone. The package miniupnpd would add a service.
TEST_PACKAGES := $(DEMO_PACKAGES) $(DEB_PACKAGES) python3-jsonschema spin gcc python3-pytest python3-numpy \
  python3-pytest-xdist chromium chromium-driver python3-selenium iproute2 nftables systemd curl openssl \
  python3-pip python3-wheel miniupnpd-nftables libloc-database python3-location
SYSTEM_TEST_PACKAGES := $(TEST_PACKAGES) python3-pil imagemagick fonts-dejavu-core squashfs-tools e2fsprogs nginx
LINT_PACKAGES := clang-format-19 clang-tidy-19 mypy python3-numpy python3-selenium

CXX_FILES = $(shell find src tests bench -name '*.cpp' -o -name '*.h')
TYPED_PYTHON = $(shell find $(wildcard scripts bench python) -name '*.py' -not -path '*/tests/*') \
  $(shell find tests/promises -name '*.py' -not -name 'test_*')
RUFF ?= $(or $(shell command -v ruff),build/ruff/bin/ruff)

.PHONY: programs configure test test-system sanitize lint format demo bench profile deb deb-arm64 test-arm64 clean

programs: configure
	ninja -C build -j $(JOBS) programs

configure:
	@scripts/install-packages $(BUILD_PACKAGES)
	@cmake --preset release >/dev/null

# ALSO may name `system`, which needs root, and `lint`.
test: programs
	@scripts/install-packages $(TEST_PACKAGES) $(if $(filter system,$(ALSO)),$(SYSTEM_TEST_PACKAGES)) \
	  $(if $(filter lint,$(ALSO)),$(LINT_PACKAGES))
	ninja -C build -j $(JOBS) mosaic-later level-samples
	@$(PYTHON) scripts/run_checks.py --also $(ALSO)

# These mostly wait for the peers' own timers, so many run at once.
test-system: programs
	@scripts/install-packages $(SYSTEM_TEST_PACKAGES)
	$(PYTHON) -m pytest tests/system --dist loadgroup --numprocesses $$(($(JOBS) * 3 / 4))

# The tests again, under the address and undefined-behaviour sanitizers and then the thread sanitizer.
# No test reads the output of a peer in the background, so the sanitizers write to files, and any such file is a failure.
sanitize: sanitize-address sanitize-thread

sanitize-%:
	@scripts/install-packages $(BUILD_PACKAGES) $(TEST_PACKAGES) libclang-rt-19-dev llvm-19
	@test -f build-$*/build.ninja || cmake --preset $*
	ninja -C build-$* -j $(JOBS)
	ctest --test-dir build-$* -j $(JOBS) --output-on-failure --exclude-regex '^model_'
	rm -rf build-$*/reports && mkdir build-$*/reports
	$(foreach tool,ASAN UBSAN TSAN,$(tool)_OPTIONS=log_path=$(CURDIR)/build-$*/reports/process) \
	  MOSAIC_PROGRAM=$(CURDIR)/build-$*/bin/mosaic $(PYTHON) -m pytest --ignore tests/end_to_end/test_package.py; \
	  status=$$?; ! grep -rh '' build-$*/reports && exit $$status

lint: programs $(RUFF)
	@scripts/install-packages $(LINT_PACKAGES)
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) scripts/check_layers.py
	$(PYTHON) tests/mutations/run.py --check
	$(RUFF) check
	$(RUFF) format --check
	$(PYTHON) -m mypy $(TYPED_PYTHON)
	run-clang-tidy-19 -p build -j $(JOBS) -quiet '^$(CURDIR)/(src|tests|bench)/'

format: $(RUFF)
	@scripts/install-packages clang-format-19
	@clang-format-19 -i $(CXX_FILES)
	$(RUFF) format

# Debian 12 has no package of ruff.
build/ruff/bin/ruff:
	@command -v micromamba >/dev/null || { echo "Put ruff on PATH, or micromamba to install it with."; exit 1; }
	micromamba create -y -q -p $(CURDIR)/build/ruff -c conda-forge ruff

demo: programs
	@scripts/install-packages $(DEMO_PACKAGES)
	@$(PYTHON) scripts/demo.py

bench: programs
	@scripts/install-packages python3
	@PYTHONPATH=scripts $(PYTHON) bench/standard.py

# Records anew the profile by which `mosaic` is compiled.
profile:
	@scripts/install-packages $(BUILD_PACKAGES) python3 libclang-rt-19-dev llvm-19
	@test -f build-record/build.ninja || cmake --preset record
	ninja -C build-record -j $(JOBS) programs
	rm -rf build-record/counts
	LLVM_PROFILE_FILE=$(CURDIR)/build-record/counts/%4m.profraw MOSAIC_PROGRAM=$(CURDIR)/build-record/bin/mosaic \
	  PYTHONPATH=scripts $(PYTHON) bench/train_profile.py
	llvm-profdata-19 merge --sparse -o cmake/mosaic.profdata build-record/counts/*.profraw

deb: programs
	@scripts/install-packages $(DEB_PACKAGES)
	cd build && rm -f mosaic_*.deb && cpack

# On amd64. Debian 12 has the same libraries for both processors, so the two packages have the same dependencies.
DEPENDENCIES = dpkg-deb --field $(CURDIR)/build/mosaic_*.deb Depends

deb-arm64: deb
	@scripts/install-packages llvm-19 meson patchelf
	scripts/make-sysroot arm64 build-arm64/root libstdc++-12-dev $(LIBRARIES)
	JOBS=$(JOBS) scripts/make-arm-decoders build-arm64/decoders
	@cmake --preset arm64 >/dev/null
	ninja -C build-arm64 -j $(JOBS) programs
	cd build-arm64 && rm -f mosaic_*.deb && \
	  cpack -D CPACK_DEBIAN_PACKAGE_SHLIBDEPS=OFF -D CPACK_DEBIAN_PACKAGE_DEPENDS="$$($(DEPENDENCIES))"

test-arm64: deb-arm64
	@scripts/install-packages $(DEMO_PACKAGES) qemu-system-arm cpio
	scripts/make-sysroot arm64 build-arm64/system linux-image-cloud-arm64 busybox-static \
	  $$($(DEPENDENCIES) | sed 's/([^)]*)//g; s/,//g')
	$(PYTHON) scripts/check_arm.py build-arm64/system build-arm64/mosaic_*.deb

clean:
	rm -rf build build-*
