# The everyday commands. Each first installs the Debian packages that it needs and lacks.

BUILD ?= build
# A compiler needs up to 1 GiB, so memory may allow fewer than there are cores.
COMPILER_GIB ?= 1
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { n = int($$2 / 2^20 / $(COMPILER_GIB)) + 1; print n < cores ? n : cores }' /proc/meminfo)
FUZZ_SECONDS ?= 10
INSTALL_PACKAGES ?= packaging/install-packages

# $(call configure,FOLDER,OPTIONS), and the same for the others.
configure = cmake -S . -B $(1) -G Ninja --log-level=WARNING $(2) $(CMAKE_OPTIONS)
# Compilers give way to any tests beside them.
compile = nice cmake --build $(1) -j $(JOBS) --target $(2)
ctest = ctest --test-dir $(1) -j $(JOBS) --output-on-failure --no-tests=error --timeout 900
pytest = PLANTAIN_BIN=$(1)/bin /usr/bin/python3 -m pytest -m '$(2)'
# Tests of small networks mostly wait, so two cores each are enough.
SIDE_BY_SIDE = --dist loadfile --numprocesses $$(($$(nproc) / 2))
FOR_TESTS = -DBUILD_TESTING=ON -DPLANTAIN_INVARIANTS=ON
UNIT_TESTS = $(patsubst tests/%/CMakeLists.txt,%,$(wildcard tests/*/CMakeLists.txt))
# The folders under tests/ that need no socket and no clock.
CORE_TESTS = igp link routing forward linkstate paths balance control check sim
# $(call labelled,FOLDERS): selects the unit tests in those folders.
labelled = -L "^($$(echo $(1) | tr ' ' '|'))$$"

.PHONY: build demo test test-quick test-build test-units test-simulated test-networks test-big test-core test-folder
.PHONY: test-rates test-asan test-tsan test-asan-units test-tsan-units test-asan-routers test-tsan-routers
.PHONY: releases fuzz lint format bench-forward bench-outage deb dist clean
.NOTPARALLEL:

build:
	@$(INSTALL_PACKAGES) build
	$(call configure,$(BUILD),-DBUILD_TESTING=OFF -DPLANTAIN_INVARIANTS=OFF)
	$(call compile,$(BUILD),programs)

demo: build
	$(BUILD)/bin/plantain lab run scenarios/peak-50.toml --fit

test: test-quick test-rates test-big

test-quick: test-units test-simulated test-networks

test-build:
	@$(INSTALL_PACKAGES) build deb test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),all)

releases:
	@$(INSTALL_PACKAGES) build
	nice tests/build-releases $(BUILD)/releases $(JOBS)

test-units: test-build
	$(call ctest,$(BUILD))

test-simulated: test-build
	$(call pytest,$(BUILD),simulated and not big) --numprocesses $$(nproc)

test-rates: test-build
	nice env $(call pytest,$(BUILD),simulated and big) -rP

test-networks: test-build releases
	$(call pytest,$(BUILD),not simulated and not big) $(SIDE_BY_SIDE)

# Real routers take turns, so the second worker only judges the wire's records beside them.
# Starved routers have no CPU to spare even for that.
test-big: test-build
	$(call pytest,$(BUILD),big and not simulated) tests/e2e/promises/test_faults.py
	$(call pytest,$(BUILD),big and not simulated) --ignore tests/e2e/promises/test_faults.py --dist loadfile --numprocesses 2

# FOLDER is under src/, such as src/core/link.
test-folder: units = $(shell tests/tests-of $(FOLDER) units)
test-folder: files = $(shell tests/tests-of $(FOLDER) e2e)
test-folder: releases
	@tests/tests-of $(FOLDER) units >/dev/null
	@$(INSTALL_PACKAGES) build deb test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),$(units:=_tests) $(if $(files),programs))
	$(if $(units),$(call ctest,$(BUILD)) $(call labelled,$(units)))
	$(if $(files),$(call pytest,$(BUILD),not big) $(SIDE_BY_SIDE) $(files))

test-core:
	@$(INSTALL_PACKAGES) build test
	$(call configure,$(BUILD),$(FOR_TESTS))
	$(call compile,$(BUILD),plantain $(CORE_TESTS:=_tests))
	$(call ctest,$(BUILD)) $(call labelled,$(CORE_TESTS))
	$(call pytest,$(BUILD),not big) --numprocesses $$(($$(nproc) / 4)) tests/e2e/promises/test_schedules.py

test-asan test-tsan: test-%: test-%-units test-%-routers

test-asan-units: SANITIZERS = address,undefined
test-asan-units: FOLDERS = $(UNIT_TESTS)
test-tsan-units: SANITIZERS = thread
# A network in virtual time has one thread. The simulator's test of several is run by name.
test-tsan-units: FOLDERS = $(filter-out link paths balance control sim,$(UNIT_TESTS))
test-tsan-units: ALSO = tests/fail-on-sanitizer-reports $(call ctest,$(BUILD)/tsan) -L sim -R Threads
test-asan-units test-tsan-units: test-%-units:
	@$(INSTALL_PACKAGES) build test
	$(call configure,$(BUILD)/$*,-DPLANTAIN_SANITIZE=$(SANITIZERS))
	$(call compile,$(BUILD)/$*,programs sim_tests $(FOLDERS:=_tests))
	tests/fail-on-sanitizer-reports $(call ctest,$(BUILD)/$*) $(call labelled,$(FOLDERS))
	$(ALSO)

test-asan-routers test-tsan-routers: test-%-routers: releases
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
