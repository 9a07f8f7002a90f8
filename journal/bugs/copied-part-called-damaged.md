# copied-part-called-damaged

Status: fixed
Class: C
Group: 16

- **Found by** a model, as a tester. It showed for 1 kB, 300 kB and 3 MiB, the first two after 30 s of retries. MinIO gave all three.
- **Promise:** S3-24 fails a read only for damage, and SeaweedFS is the store that the tests use. It is a needless failure.
- **Cause:** `Checksum::in_etag` in `crates/s3/src/checksum.rs` takes an ETag that ends in `-1` for the MD5 of the content's MD5 up to `ONE_PART_BYTES_MAX`. SeaweedFS doesn't make a copied part's ETag from its bytes, at any size.
- **How it showed.** On SeaweedFS, a sound object of under 5 MiB that another program made by copying a range of an object (`UploadPartCopy`) is refused as damaged, and so is a copy of it. `AWS_RESPONSE_CHECKSUM_VALIDATION=when_required`, which the message names, gets round it by turning all comparisons off.
- **Fix.** On a server that may be SeaweedFS, an ETag that ends in `-1` counts only for an object with Offshoot's stamp.
- **Cost.** Other such objects have no checksum there, so over plain HTTP they are fetched twice.
- **Test.** `checks/cases/copied-part-called-damaged`.
