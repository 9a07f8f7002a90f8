#!/bin/bash
# rig.sh SHARED DEST: a copy of the peers' rig that passes tokens in the environment.
mkdir -p $2; cp $1/links/*.py $1/trials/speed/{peers,rig_tasks}.py $2; cd $2
sed -i 's/token.write_text(secrets.token_hex(16))/os.environ.update(dict.fromkeys(["OFFSHOOT_TOKEN", "OFFSHOOT_HOST_TOKEN"], secrets.token_hex(16)))/; s/, "--token-file", token//' run_offshoot.py
sed -i 's/^                shutil.rmtree(root.folder \/ "state".*/                name == "offshoot" and os.environ.get("KEEP") and shutil.copy(root.folder \/ "ev", os.environ["KEEP"] + shape)\n&/; s/"--timeout", "1m",/"--timeout", "1m", "--events", "ev",/' peers.py
