add_module(MODULES common/formats router/capture PACKAGES libbpf)

# capture_program.cc embeds the compiled eBPF object. Its map definitions need -g.
find_program(BPF_COMPILER clang REQUIRED)
set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/capture.bpf.o)
add_custom_command(
  OUTPUT ${bpf_object}
  COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -fno-strict-aliasing
          -DHOST_${CMAKE_SYSTEM_PROCESSOR}
          -I ${PROJECT_SOURCE_DIR}/src
          -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/capture.bpf.c -o ${bpf_object}
  DEPENDS capture.bpf.c capture_record.h ring_writer.bpf.h)
set_source_files_properties(
  capture_program.cc PROPERTIES OBJECT_DEPENDS ${bpf_object}
                                COMPILE_DEFINITIONS BPF_OBJECT_PATH="${bpf_object}")
