# A zstd file that was cut in a later frame passed as sound

**Found by** an independent tester (a model).

**How it showed.** `import --check` of two joined files, with half of the second cut off, found only the first one's objects and exited 0.

**Cause.** zstd-jni takes the input for whole if any frame ended within its last read.

**Fix.** The file's last byte is handed over in a read of its own.

**Other options.** Appending a known frame: its bytes could complete a cut one.

**Cost.** None to speak of.

**Test.** `CompressionTest`.
