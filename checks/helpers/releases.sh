# The earlier releases, oldest first. Cases find a build of each in OFFSHOOT_COMMIT, once `checks/released` has made it.
releases=(e4f34fd 7c2986b c1bc4a6 25e31cf 616db0ab bf8c07d9)
for release in "${releases[@]}"; do
    variable=OFFSHOOT_${release^^}
    export "$variable=${!variable:-$(realpath -m "${BASH_SOURCE%/*}/../../target/released/$release/offshoot")}"
done
export OLD_OFFSHOOT=${OLD_OFFSHOOT:-$OFFSHOOT_E4F34FD}
