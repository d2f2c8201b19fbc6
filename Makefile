# The everyday commands. Each first installs the Debian packages that it needs and lacks.

BUILD ?= build
# A compiler needs up to 1 GiB, so memory may allow fewer than there are cores.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { n = int($$2 / 2^20) + 1; print n < cores ? n : cores }' /proc/meminfo)
FUZZ_SECONDS ?= 10
INSTALL_PACKAGES ?= packaging/install-packages

# $(call configure,FOLDER,OPTIONS), and the same for the others.
configure = cmake -S . -B $(1) -G Ninja --log-level=WARNING $(2) $(CMAKE_OPTIONS)
compile = cmake --build $(1) -j $(JOBS) --target $(2)
ctest = ctest --test-dir $(1) -j $(JOBS) --output-on-failure --no-tests=error --timeout 900
pytest = PLANTAIN_BIN=$(1)/bin /usr/bin/python3 -m pytest -m '$(2)'
# Tests of small networks get five cores each.
SIDE_BY_SIDE = --dist loadfile --numprocesses $$(($$(nproc) / 5))
FOR_TESTS = -DBUILD_TESTING=ON -DPLANTAIN_INVARIANTS=ON
# The folders under tests/ that need no socket and no clock.
CORE_TESTS = igp link routing forward linkstate paths balance control check sim

.PHONY: build demo test test-quick test-big test-core test-rates test-asan test-tsan fuzz lint format bench-forward bench-outage deb dist clean
.PHONY: test-asan-units test-tsan-units test-asan-routers test-tsan-routers
.NOTPARALLEL:

build:
	@$(INSTALL_PACKAGES) build
	$(call configure,$(BUILD),-DBUILD_TESTING=OFF -DPLANTAIN_INVARIANTS=OFF)
	$(call compile,$(BUILD),programs)

demo: build
	$(BUILD)/bin/plantain lab run scenarios/peak-50.toml --fit

test: test-quick test-big

test-big:
	$(call pytest,$(BUILD),big)

test-quick:
	@$(INSTALL_PACKAGES) build deb test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),all)
	tests/build-releases $(BUILD)/releases $(JOBS)
	$(call ctest,$(BUILD))
	$(call pytest,$(BUILD),not big) $(SIDE_BY_SIDE)

test-core:
	@$(INSTALL_PACKAGES) build test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),plantain $(CORE_TESTS:=_tests))
	$(call ctest,$(BUILD)) -L "^($$(echo $(CORE_TESTS) | tr ' ' '|'))$$"
	$(call pytest,$(BUILD),not big) --numprocesses $$(($$(nproc) / 4)) tests/e2e/promises/test_schedules.py

test-rates:
	@$(INSTALL_PACKAGES) build test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),plantain)
	$(call pytest,$(BUILD),big) -rP tests/e2e/promises/test_failure_rates.py

test-asan test-tsan: test-%: test-%-units test-%-routers

test-asan-units: SANITIZERS = address,undefined
test-tsan-units: SANITIZERS = thread
# A network in virtual time has one thread. The simulator's test of several is run by name.
test-tsan-units: SELECTION = -LE '^(link|paths|balance|control|sim)$$'
test-tsan-units: ALSO = tests/fail-on-sanitizer-reports $(call ctest,$(BUILD)/tsan) -L sim -R Threads
test-asan-units test-tsan-units: test-%-units:
	@$(INSTALL_PACKAGES) build test
	$(call configure,$(BUILD)/$*,-DPLANTAIN_SANITIZE=$(SANITIZERS))
	$(call compile,$(BUILD)/$*,all)
	tests/fail-on-sanitizer-reports $(call ctest,$(BUILD)/$*) $(SELECTION)
	$(ALSO)

test-asan-routers test-tsan-routers: test-%-routers:
	tests/build-releases $(BUILD)/releases $(JOBS)
	ln -sfn ../releases $(BUILD)/$*/releases
	tests/fail-on-sanitizer-reports env $(call pytest,$(BUILD)/$*,sanitized) $(SIDE_BY_SIDE)

fuzz:
	@$(INSTALL_PACKAGES) build fuzz
	$(call configure,$(BUILD)/fuzz,-DCMAKE_CXX_COMPILER=clang++ -DPLANTAIN_FUZZ=ON -DBUILD_TESTING=OFF)
	$(call compile,$(BUILD)/fuzz,fuzzers)
	fuzz/run $(BUILD)/fuzz $(FUZZ_SECONDS) $(JOBS)

lint:
	@$(INSTALL_PACKAGES) build test lint
	$(call configure,$(BUILD)/lint)
	.ci/lint $(BUILD)/lint $(JOBS)

format:
	@$(INSTALL_PACKAGES) lint
	git ls-files -z '*.cpp' '*.hpp' | xargs -0 clang-format -i

# BENCH takes the options of bench/forward/run.py.
bench-forward: build
	@$(INSTALL_PACKAGES) test
	$(call compile,$(BUILD),forward-bench)
	@bench/forward/run.py --build $(BUILD) $(BENCH)

# BENCH takes the options of bench/outage/run.py.
bench-outage: build
	$(call compile,$(BUILD),cold_start_bench)
	@bench/outage/run.py --bin $(BUILD)/bin $(BENCH)

deb: build
	@$(INSTALL_PACKAGES) deb
	cpack --config $(BUILD)/CPackConfig.cmake -G DEB -B $(BUILD)/packages
	mkdir -p dist && cp $(BUILD)/packages/*.deb dist/

# Leaves dist/plantain/, which runs on any Linux of this architecture, and an archive of it.
dist:
	@$(INSTALL_PACKAGES) build
	$(call configure,$(BUILD)/static,-DPLANTAIN_STATIC=ON -DBUILD_TESTING=OFF)
	$(call compile,$(BUILD)/static,programs)
	rm -rf dist/plantain
	cmake --install $(BUILD)/static --strip --prefix $(CURDIR)/dist/plantain --component Unspecified >/dev/null
	tar -C dist -czf dist/plantain-linux-$$(uname -m).tar.gz plantain

clean:
	rm -rf $(BUILD) dist
